# The viewer's projection went through whole coarse voxels

**Found by** a model testing the clients.

**How it showed.** In a volume 1200 voxels wide, the integral of 1 through a slab of one voxel was 2, or was refused.

**Cause.** The level followed only the pixels' size.

**Fix.** It is lowered until its voxels give each side of the box to 1%.

**Cost.** Thin boxes read finer voxels, and their rays pass between some.

**Test.** `test_labels_of_numbers.py`.
