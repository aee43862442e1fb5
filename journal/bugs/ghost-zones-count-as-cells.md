# Ghost zones count as cells

**Found by** a tester, a model. A developer, a model, found the plotfiles' by reading yt.

**How it showed.** With Athena++'s `ghost_zones = true`, a wind had 24% too much mass, and a Cartesian mesh ended in an `IndexError`. A plotfile whose boxes have ghost cells was read scrambled.

**Cause.** yt takes every stored cell for one of the mesh, and nothing checked that grids lie within the domain.

**Fix.** yt sees Athena++'s file through a wrapper that cuts them off. A plotfile with ghost cells, and any grid beyond its domain, is refused. Grids that overlap fail the proof.

**Test.** `test_mesh_levels.py::test_ghost_zones_are_cut_off` and the refusals after it.
