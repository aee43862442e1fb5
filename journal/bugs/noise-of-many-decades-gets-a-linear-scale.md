# Noise of many decades gets a linear scale

**Found by** a model checking the promises. **Open.** 0.4.0 does the same.

**How it shows.** A field that is log-uniform over 9 or 12 decades, and random from voxel to voxel, gets a linear automatic scale, though its top is 175 or 988 times its upper quartile. The same values, sorted, get a log scale. The manifest states the scale that was used.

**Cause.** Probably the blocks' summaries give far too high a quartile for such a field. It was not traced, and no fix was tried.

**Test.** `test_noise_of_many_decades_gets_a_log_scale`, an expected failure.
