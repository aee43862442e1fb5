# Spherical cells that hold no voxel's centre, or too many

## The problem

A voxel took the value of the cell at its centre. On radii that span a factor of 1,000, no centre lay in a star's core, and the default box kept 32% of the mass. A disc on cells that narrow towards the equator can be missed in the same way.

## Options

| option | result |
|---|---|
| Refuse the default box if a shell is thinner than a voxel | Not built. Nearly every logarithmic grid would be refused, and a box that the user chose would still lose the mass. |
| Sample more finely where cells are small | Not built. The samples needed grow with the cube of the ratio, and one thin shell far out needs billions. |
| Cut cells into parts, and give each to the voxel at its centre | A test disc lost 15% at one size of voxel. A part that straddled a face went wholly to one side, alike all round the disc. |
| Share each part among the voxels that it meets | A part counts as the upright box with the same spread. A core, an inner shell and a disc kept 98.8% to 100.1% of their mass, at five sizes from 16 to 97 voxels a side. |

At first only voxels that met a cell of under half their width were averaged, at about 3.7 µs a voxel. The others were still sampled.

## Sampling fails for larger cells too

A lone shell about a voxel thick had come to between 91% and 103% of its mass, which seemed bearable. But a ring or a disc lies along the voxels' faces, so its errors do not cancel.
On 32 even shells and 32 angles from the pole, in the default box or one a voxel smaller, rings one shell wide and two cells tall had from 49% to 150% of their mass.

| option | seven shells | seven rings | seconds for these and five other loads |
|---|---|---|---|
| Average only cells under half a voxel | 98% to 108% | 49% to 150% | 3.2 |
| Average all, with parts in three dimensions | 99% to 101% | 99.6% to 100.1% | 14.1 |
| **Average all, by way of rings around the z axis** | 99% to 101% | 99.6% to 100.2% | 6.3 |

A higher threshold gave the second row's numbers at its cost, since the default voxel is as wide as an even shell. It would also leave the fault for larger cells: a slab five voxels thick can hold four centres or six.

The chosen way uses that r and θ decide only the height and the distance from the axis, and that distance and φ decide x and y. So the geometry is two sparse matrices, each worked out in a plane, and the cells are only multiplied by them.
A ring is half a voxel wide, which blurs a jump by up to an eighth of its height. Seconds of one core for one reading, one run each on a busy machine:

| cells | voxels | mostly sampled | by rings |
|---|---|---|---|
| 128 × 64 × 128 | 256³ | 1.3 | 10.1 |
| 16 × 8 × 16 | 192³ | 0.5 | 3.1 |
| 256 × 128 × 512 | 64³ | 23.5 | 8.1 |

So a default load takes about seven times as long as when it was sampled. That is the price of the mass.

## The grid's own edge

A voxel at the edge had data or had none, so the volume there was still sampled. The error does not average away: a skin that is much thinner than a voxel came out 12% to 22% light at every size from 32 to 64, because the voxels that hold mostly skin are the ones that are dropped. A disc grid was 7% to 32% off, and one thinner than a voxel had from none to seven times its mass.

| option | result |
|---|---|
| Count the outside as empty, always | It keeps any integral, but gives a temperature values that no cell has. A file seldom says which kind a field is. |
| Choose which edge voxels have data so that the mass comes out | Not built. Each field would get its own mask, and a product of two fields would be wrong in silence. |
| Move the lost mass into neighbouring voxels | Not built. It cannot help a grid that is thinner than a voxel. |
| **Compare with the cells, refuse above 1%, and offer both rules** | Diluted, six such grids keep their mass to 0.1%. The comparison is one more reading, on top of a load's two. |

I first took a voxel for whole if its shares came to over 98%. But the shares of a wholly covered voxel range from 91% to 120%, so an eighth of the interior would have been diluted. Now the outside is itself a set of empty grids, and only voxels that those meet are diluted.

The check also found that a shell which reaches from the centre to far out was cut too coarsely there, which cost a core 6% of its mass.

## Fill values

A mean must leave out fill values, so a file's numbers are now decoded before they are resampled, and fill values cannot be changed afterwards.

## A wrong guess

I kept the rule that a voxel has data if its centre has. With an odd number of voxels the middle one's centre lies in the hole inside the first shell, and the whole core vanished again. A voxel that is mostly covered now has data too.

A model other than the author checked the four tests that now compare means. Their tolerances were set after measuring, and one test had moved to a smaller box, inside the mesh.
Its former box is tested again. There the voxels are wider than the finest cells, and the mean error is 1.6% of the local jump, so that case allows 2% and not 1%.

## The bound on the mean error

Those tolerances can be derived. A ring is w = 1/2 of a voxel wide, and has one value. If a jump of 1 lies at a in a ring, and a voxel's face at b, the two voxels each err by min(a, b)·(1 − max(a, b)/w).
That is at most w/4 = 1/8, and w/12 on average. A face lies in a given ring with the chance w, so a jump costs 2·w·w/12 = 1/24 in all. `test_spherical.py` checks both numbers against exact means. Jumps in θ and φ cost a sixth as much or less.

| cells | derived, as a share of the mean span | measured, three seeds at each size |
|---|---|---|
| Shells that are several voxels thick. Each jump is in the spans of three voxels. | 1/72, or 1.4% | 1.1% to 1.6% |
| Random values on shells of about a voxel. The mean jump is 1/3, and four values span 0.6. | 2.3% | 1.6% to 3.3% |
| Such shells, with random values along the angles too. The span is then about 0.93. | 1.5% | 1.5% |

So the first tolerance of 0.5% was under what the method gives. The present 1% holds where about half of the jumps are angular, and 2% is a third over the last row.
