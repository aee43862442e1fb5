# A histogram dropped the voxels of blocks that came back

- **Found by.** A model testing the numbers.
- **How it showed.** With `allow_missing` and automatic bins, a timestep had 0.8% of its mass, and listed no missing
  block.
- **Cause.** The pass that finds the range forgot what it had missed. Those blocks returned, and fell beyond the edges.
- **Fix.** They stay left out, and are listed. A series names them in its first line, so that another gateway leaves
  them out too. Finding the range again would not do, since earlier timesteps have been sent by then.
- **Cost.** A block that returns during the call is not used.
- **Test.** `tests/cluster/test_long_series.py`: `test_blocks_that_return_after_the_bins_were_chosen_stay_listed`.
