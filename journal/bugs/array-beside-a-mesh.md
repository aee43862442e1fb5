# An array that was loaded beside a mesh could never be saved

**Found by** a tester, a model, in 0.6.0.

**How it showed.** The dataset was made as a refined one, took no voxels, and kept its name until an admin deleted it.

**Cause.** The gateway takes `refined` from the neighbour unless it is stated, and both loaders stated it only when it was true.

**Fix.** Beside another dataset, they always state it.

**Tests.** `test_an_array_beside_a_mesh_is_uniform`.
