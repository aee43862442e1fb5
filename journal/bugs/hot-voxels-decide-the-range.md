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
  Outliers are not recorded in a block whose other voxels reach over 6·10⁵ knees.

## Noise, and skewed fields beside enormous voxels

| | how it showed | fix |
|---|---|---|
| Noise | Probes interpolate, so they see a narrower spread than the voxels have. The range left off 2 to 8% at each end, and not 0.05%. | The shares of straddling cells were counted on voxels, and give each side of a band's edge a least share. That needs no new byte, so it mends old summaries too. |
| Voxels over 10⁹ times the rest | The rest lay in one band, and were spread evenly in it, so a field of six decades got a linear scale. | Such a block's knee is raised anyway, so it now stores their median. The larger half fill their decades alike. |

Filling the decades alike between the two ends alone, with no median, is a guess that puts the test's field at the very threshold of a log scale.
Exact histograms from the holders were not built: a first frame would wait for a whole timestep to be read, or else the automatic look would change when the count came in.
