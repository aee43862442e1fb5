# The histogram and range were those of other data

**Found by** the viewer's tester, a model.

**How it showed.** After a step during an outage, or once the dataset was made again.

**Cause.** The last histogram stayed until another came, and a failed one was never asked for again.

**Fix.** It is shown only for the dataset and timestep that it is of, and is asked for again with each list of datasets. A symlog bar must also match in its linear width.

**Test.** `test_the_histogram_is_never_another_timesteps`
