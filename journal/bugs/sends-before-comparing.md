# A mistaken command saved blocks before it found that it was mistaken

- **Found by.** The clients' tester, a model.
- **How it showed.** Run B's files under run A's name filled A's empty timestep 0, and failed only at timestep 1.
  `--part` with another file completed a timestep. Python's resume missed a difference outside its 16 boxes.
- **Cause.** Timesteps were compared one at a time, shares only with themselves, and in Python only by a sample.
- **Fix.** All saved blocks of all timesteps are compared first. A share is also compared with a sample of the others,
  and its last block is recorded only after a second such look. The writer that finds all others at their last blocks
  compares everything. Of two writers that race, at least one sees the other's blocks and withholds its last, so a
  mixture never becomes ready. Python sends one block first and the last block last, for the same reason.
- **Cost.** One more call and one more commit for each timestep, and two more round trips in Python. Python's resume
  sends all saved blocks again, unless `compare_all=False`. With `--part`, each machine reads up to three shares, and
  the last reads the whole file. `dlvr synth` only samples, as its formulas differ everywhere.
- **Test.** `tests/cluster/test_unmixed.py`: `test_every_timestep_is_compared_before_any_is_sent`,
  `test_one_voxel_of_a_long_array_stops_a_resumed_upload`, `test_a_part_of_another_array_is_refused`,
  `test_parts_of_two_arrays_at_once_never_make_a_ready_mixture` and
  `test_the_loser_of_two_uploads_that_cross_saves_nothing`.
- **What failed.** Holding back whichever block comes last is not enough: two writers then hold different ones, and each
  completes the other's. Comparing by reading blocks back would miss their margins. Two writers that race with different
  arrays can still both fail, and leave a timestep that neither can finish.
