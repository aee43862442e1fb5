# PLUTO's grids became Cartesian cubes at the origin

**Found by** a tester, a model.

**How it showed.** A ball of mass 33.5 became a square of mass 0.5.

**Cause.** yt reads Chombo's attributes, and ignores those in which PLUTO says what they stand for.

**Fix.** The loader places the grids by `geometry`, `logr`, `domBeg` and the stretches. It refuses a checkpoint whose values are weighted by volume.

**Test.** `test_plutos_curved_grids_keep_their_shape` and `test_plutos_box_has_its_corner_and_oblong_cells`.
