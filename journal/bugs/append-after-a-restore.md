# An append after a restore gives saved voxels another time

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** Time 10 was saved after a back-up. After the restore, and before the holders were up, an append of time 20 took the same number. `dlvr recover` exited with 0, and the voxels of time 10 were ready as time 20.

**Cause.** No answer from any holder counted as "none knows of more timesteps". A recovery compared notes by their number of timesteps alone.

**Fix.** An append needs holders in three groups, before it takes a number and before it tells it. Those may all have missed the forgotten timestep, so a note also has a digest of its times. A note with other times is never
replaced, and a recovery leaves that holder's blocks out from the first time that differs, with a warning.

**Cost.** An append is a 503 without holders in three groups, as its upload would be. After such a clash those holders take no more blocks of that dataset.

**Tests.** `test_forgetful_catalog.py`: `test_an_append_never_takes_the_number_of_a_forgotten_timestep` and `test_blocks_never_come_back_under_another_time`.

**Not built.** Asking all but two holders would rule the clash out, and stop a large cluster's appends whenever three are down.
