# A thin curved box keeps only its lowest sliver

**Found by** a tester, a model.

**How it showed.** A disc on a cylindrical grid, 83 times as wide as it was thick, lost 95% of its mass. A slab cut from a star had the values of its lower face, and a long tube 79% too much mass.

**Cause.** A tree never halves an axis of one voxel, but the resampler halved its step along all three. The check of the mass looked at the same sliver.

**Fix.** Tier 0 has at least two voxels along each axis that the grid resolves, and they end on the thin box's faces. [The proof](../proof-of-a-load.md) refuses the old voxels.

**Test.** `test_proofs.py`: the ordinary shapes, the thin slab, and the box that is sampled only in its lowest sliver.
