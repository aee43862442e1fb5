# A log profile left out the voxel at its centre

**Found by** a model testing the clients.

**How it showed.** The bins around a cusp held a mass of 40.0, for 71.7.

**Cause.** The automatic range began half a voxel from the centre.

**Fix.** Its first bin begins at 0. Beginning at the nearest voxel cannot work, as that may lie at the very centre.

**Cost.** The first edge is no longer on the geometric scale. Figures draw that bin as wide as the others.

**Test.** `test_labels_of_numbers.py`.
