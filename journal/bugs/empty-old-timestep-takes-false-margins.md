# A timestep that 0.5.0 had only described accepted false margins

**Found by** a developer, a model, as a [known price](../exact-margins.md), and shown by a tester in 0.6.0.

**How it showed.** All blocks were uploaded after the upgrade, with one voxel of a margin 0.002% off. The frame was up to 229 off the reference in 254 pixels.

**Cause.** The tolerance went to every timestep that the earlier release had described.

**Fix.** Before the first block of such a timestep is saved, the dataset's record lists it in `exact_timesteps`. A copy follows its source. A timestep in which the earlier release saved a block keeps the tolerance, since it has been drawn that way.

**Tests.** `test_a_timestep_that_an_older_release_left_empty_has_exact_margins`.

**Cost.** One edit of the catalog for each such timestep.
