# Smoothed particles change their mass

**Found by** a tester, a model.

**How it showed.** An even ball of SPH particles had 1.36 times its mass. A star had 9 times with yt 4.1, and 0.19 times with yt 4.4.

**Cause.** yt samples each kernel at the voxels' centres, and then divides by the sum of the kernels.

**Fix.** The loader spreads the particles itself, and scales each kernel by the sum of its own samples. A field that is not per volume is the mean with the same weights. It has no data where no particle reaches, and not 0.

**Test.** `test_proofs.py::test_smoothed_particles_keep_their_mass`, and the tests after it.
