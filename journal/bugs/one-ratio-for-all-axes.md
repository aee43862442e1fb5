# Levels are taken to refine by one ratio

**Found by** a tester, a model.

**How it showed.** A plotfile in r and z with the ratios 2 and 1 lost a fifth of its mass. Cartesian meshes with such ratios, or with 4 and then 2, were refused as not lying on their cells.

**Cause.** The levels' sizes and the masks of covered cells came from yt, which has one ratio for all axes, and for some codes one for all levels.

**Fix.** Each level's sizes come from its own grids, by axis, and the masks from the finer grids' boxes. Gradients are refused unless every ratio is 2.

**Test.** `test_mesh_levels.py::test_ratios_may_differ_by_axis_and_by_level`, and `test_random_meshes.py`.
