# Points on the centre or the seam are refused

**Found by** a tester, a model.

**How it showed.** Radii that began at 0 gave "negative dimensions are not allowed". Angles with both 0 and 2π were told to choose smaller voxels, which did not help.

**Cause.** Edges were put half a step beyond the outermost points.

**Fix.** The first radius is at least 0, and the two cells at the seam are cut to one turn.

**Test.** `test_spherical.py::test_points_may_lie_on_the_centre_the_poles_and_both_sides_of_the_seam`.
