# A stored count was repeated in each voxel of a coarse cell

**Found by** a tester, a model.

**How it showed.** `particle_count` summed to 262,144 for 36,352.

**Cause.** A field without units was always taken for one that keeps its values.

**Fix.** The loader asks for `--extensive` or `--no-extensive` if the name is that of an amount, or if the first and the last grid have only whole numbers.

**Test.** `test_a_stored_count_is_not_multiplied`.
