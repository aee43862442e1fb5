# Gradients on curved grids were nonsense, or refused

**Found by** a tester, a model.

**How it showed.** A gradient of 1 reached 4,400 on a refined spherical mesh, and none loaded from a plotfile in r and z.

**Cause.** The check of the neighbours and the padding of grids ran only for Cartesian meshes.

**Fix.** Both run for every geometry, and the ends of a wedge have no data.

**Test.** `test_a_gradient_in_r_and_z`, and the two after it.
