# Joining ranks' files, and resampling spherical grids

## The problem

Supernova codes write a file for each rank, often on a spherical grid. Both were refused, with no cure but a script of the user's own.

## Where it happens

Joining finished volumes would have applied a user's fill values and scale before the dataset could record them, and checked float32's range part by part.
So both work one step earlier: they turn described arrays into another described array, of stored numbers in the file's own order. Axes, flips, packing, times and the
checks of unfinished files then run once, as for any file. The price is that parts with different packing are refused, and that resampling cannot average.

## No new conventions

No code's attribute is known by name. Coordinates that were already understood place a part, or the user names the attribute or counts the ranks.
A wrong statement mostly leaves a gap or an overlap, which is refused. A missing outer layer leaves neither, and only `--ranks` notices it.

A spherical voxel takes the cell that holds its centre. Interpolating would be smoother, but would smear a shock and make values that the run never had. It was not built.
Later, [voxels came to hold means](small-spherical-cells.md), because sampling lost or multiplied mass.

## Speed

Seconds for 256³ on three holders and four busy cores, one run each. One plain HDF5 file takes 0.9 to 1.0.

| load | first version | now | change |
|---|---|---|---|
| 64 parts | 5.9 | 1.8 | Opening and interpreting a file takes 8 ms, and each box opened its parts anew. The last 128 parts of up to 2 MB are now kept. |
| 512 parts | 18.5 | 12.7 | Each is still opened three times: to place it, to check it and to read it. |
| spherical HDF5 | 2.3 to 2.9 | | |
| spherical, 64 grids of yt | 20.9 | 5.6 | Voxels were sorted by radius, and each grid tried all of its shell's. Now both are halved together. |

The first cache kept its files open, so that a writer could not replace them. It now holds them weakly.
