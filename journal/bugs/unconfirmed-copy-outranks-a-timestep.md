# A rebuild preferred an unconfirmed copy to a saved timestep

**Found by** a model reading [the earlier fix](refused-append-outranks-a-timestep.md).

**How it showed.** After two losses of the catalog, a saved timestep gave way to other times that had only an interrupted upload.

**Cause.** Where times parted, the description won whose holders had any copy of the latest timestep.

**Fix.** Timesteps with receipts count first.

**Cost.** Where descriptions have different times, a pass reads some receipts for each.

**Test.** `test_rival_evidence.py::test_an_unconfirmed_copy_does_not_outweigh_a_saved_timestep`.
