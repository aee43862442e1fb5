# Summed masses overflow to no data

**Found by** a tester, a model.

**How it showed.** With `--max-tier`, the heaviest voxel became infinite, and the load exited with 0.

**Cause.** The range was that of the cells, and not of their sums. It also included covered cells, which are never saved.

**Fix.** The range takes in the sums, and leaves out covered cells.

**Test.** `test_proofs.py::test_masses_that_add_up_to_more_than_float32_holds_are_refused`.
