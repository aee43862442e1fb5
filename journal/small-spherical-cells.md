# Spherical cells that are smaller than a voxel

## The problem

A voxel took the value of the cell at its centre. On radii that span a factor of 1,000, no centre lay in a star's core, and the default box kept 32% of the mass. A disc on cells that narrow towards the equator can be missed in the same way.

## Options

| option | result |
|---|---|
| Refuse the default box if a shell is thinner than a voxel | Not built. Nearly every logarithmic grid would be refused, and a box that the user chose would still lose the mass. |
| Sample more finely where cells are small | Not built. The samples needed grow with the cube of the ratio, and one thin shell far out needs billions. |
| Cut cells into parts, and give each to the voxel at its centre | A test disc lost 15% at one size of voxel. A part that straddled a face went wholly to one side, alike all round the disc. |
| **Share each part among the voxels that it meets** | A part counts as the upright box with the same spread. A core, an inner shell and a disc kept 98.8% to 100.1% of their mass, at five sizes from 16 to 97 voxels a side. |

Only voxels that meet a cell of under half their width are averaged. That took about 3.7 µs a voxel, and elsewhere a shock stays sharp. A grid of 128 × 64 × 128 cells, read twice as 256³ voxels, took 7.8 s against 6.0 s (one run each).
The price is that cells near a voxel's size are still sampled: a lone dense shell of those came to between 91% and 103% of its mass.

A mean must leave out fill values, so a file's numbers are now decoded before they are resampled, and fill values cannot be changed afterwards.

## A wrong guess

I kept the rule that a voxel has data if its centre has. With an odd number of voxels the middle one's centre lies in the hole inside the first shell, and the whole core vanished again. A voxel that is mostly covered now has data too.
