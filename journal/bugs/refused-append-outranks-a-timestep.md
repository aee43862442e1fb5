# A rebuild preferred a refused append to a saved timestep

**Found by** a model testing the operator's tools.

**How it showed.** After two losses of the catalog, a confirmed timestep got a 404, and its place had a time with no block.

**Cause.** Where times parted, the longest note won.

**Fix.** The note wins whose holders have blocks of the latest timestep.

**Cost.** None.

**Test.** `test_rival_evidence.py::test_times_with_no_block_give_way_to_a_saved_timestep`.
