# Projections along any direction

## The problem

An observer does not look along a grid's axis. A projection along any direction has to keep what the others have: exact at its level, the same bits
from any holder, and voxels without data left out. Times are from four cores of a shared AMD EPYC with a load average of 50 to 90, and are good to about 30%.

## What a pixel is

| definition | for | against |
|---|---|---|
| Trilinear samples at even steps, as in frames | Smooth. | It depends on the step, a gap spoils its neighbours, and along an axis it is not the sum of a column. |
| Each voxel's mass dropped into pixels | Keeps the mass at any size of pixel. | Moiré, unless a cube's true shadow is used. It has no maximum. |
| **The ray's length in each voxel** (the only one built) | No parameter. Along an axis it is the sum of a column, and it is yt's to 10⁻⁹. A tile needs no neighbours, so masks, weights and expressions work unchanged. | Pixels that are wider than voxels miss some. |

A slice is the same kernel with rays that stand still, so it took no code on the holders, and reads only the tiles that the plane meets.

Along (1, 1, 0) rays run in faces and through edges, and a way of 10⁻¹⁶ voxels would decide a maximum. So ways under 10⁻⁹ voxels do not count, rays in a face
move up by that much, and a direction's parts under 10⁻¹⁴ are 0.

A wrong guess: that yt's oblique slice would agree pixel for pixel. 18 of 1,098 pixels differed, and its own look-up of points agrees with ours in all.

## What travels

A block's shadow is a hexagon, or for a slice a small polygon. So results are runs of pixels, for axes too, and the gateway adds them with no geometry.
In a close view each block fills the picture, which is 16 MB for a mean. A batch therefore stops at 32 MB, and leaves the rest to the next.

## The kernel

Eight neighbouring rays walk from face to face in doubles, with a gather for each step. In a tile of 16³ their lengths differ so much that about half of the lanes idle, by estimate.
Sorting a tile's rays into 16 classes by length (`dd160953`) should then have saved a third. It saved nothing that could be measured, presumably since sorting, aiming twice and scattering cost as much.

| 384³, holders' ns a voxel, three runs in turn | along z (another kernel) | (0.3, 1, −0.6) | (1, 1, 1) |
|---|---|---|---|
| neighbours (kept) | 1.55, 1.50, 1.51 | 4.62, 4.60, 4.60 | 5.64, 5.34, 4.93 |
| sorted | 1.55, 1.26, 1.43 | 4.95, 4.27, 4.92 | 5.22, 4.48, 5.27 |

At 256³ the walk is 38% of all processor time, the system 24% and the gateway's sums 5%. Floats would double the lanes, but lose the agreement with NumPy beyond 10⁻⁶. They were not tried.

| ms, from `bench/reductions.py` | 64³ | 128³ | 256³ | 512³ |
|---|---|---|---|---|
| ours / yt's `off_axis_projection` | 10 / 16 | 26 / 70 | 60 / 305 | 315 / 2367 |

**That is 2 to 8 times, not ten.** yt's oblique projection is four times as quick as its own along an axis.
