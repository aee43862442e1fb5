# A few hot voxels decided the automatic range

- **Found by.** The tester who checked the record, a model.
- **How it showed.** A field of 0.9 to 2 with 0.005% of its voxels at 1e9 got the range 6.2 to 6e6, and its first picture was black.
- **Cause.** A summary's 16 bands reach to the hot voxel, so the rest lie in one wide band. Its probes interpolate, so they count that voxel about ten times.
- **Fix.** The summary's three spare bytes hold the block's range without its outliers, to 12%, and their counted share. The histogram cuts the bands there.
  The knee is stored before it is raised, as the unit of that range. Bands and scores are as they were.
- **What failed.** Calling up to 1.5% of a block outliers, and thinning all their bands alike. The next tester, a model, got worse ranges for wires and vessels, and a small
  object passed for outliers and hid the count of the hot ones. Now they are at most 0.1%, and the outermost bands keep theirs.
- **Not done.** Counting voxels for all the shares. Scores need the values between voxels, as a thin shell at a sharp edge has no others.
- **Cost.** A sample of each block is ranked, and a block with outliers is read once more. A gateway of 0.2.0 scores new blocks that span over nine decades less well.
- **Test.** `histogram_test.cpp`: the tests with `WildVoxel` in their names, `ThinFeaturesKeepTheTopOfTheRange` and `CountsScatteredPeaksOnce`; `test_numbers.py`: `test_hot_voxels_do_not_decide_the_automatic_range`.
- **Open.** Summaries of 0.2.0 lack those bytes, and only reading all their blocks again could add them (`WildVoxelsDoNotDecideThePercentilesOfOldSummaries`, an expected failure).
  Beside voxels over 10⁹ times the rest, only the ends of the rest are known, so a skewed field can be dim
  (`test_a_skewed_field_with_enormous_voxels_in_every_block_keeps_its_log_scale`, an expected failure). In white noise the probes see a narrower spread than the voxels have, so the range leaves off 2 to 8% at each end:
  `test_the_automatic_range_of_noise_leaves_off_only_its_outermost_voxels` is an expected failure.
