# MPI-AMRVAC's boundary cells scrambled its blocks

**Found by** a tester, a model.

**How it showed.** 76% of the voxels were wrong in a snapshot with `save_physical_boundary`.

**Cause.** yt skips each block's counts of ghost cells, and reads the larger array as a smaller one.

**Fix.** The loader reads the counts and cuts the ghosts off. It also refuses a run whose `.par` file says that it is stretched, which the snapshot does not record.

**Test.** `test_amrvacs_boundary_cells_are_cut_off`.
