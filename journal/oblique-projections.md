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

**That was 2 to 8 times, not ten.** yt's oblique projection is four times as quick as its own along an axis.

## Layers of tiles

The idle lanes were real, but the gather hid them. Each cell has the holders' processor time over that of a projection along z in the same run, since the machine's speed swung by twice.

| | 256³ | 512³ |
|---|---|---|
| tile by tile, with gathers | 2.2 to 3.0 (eight runs) | 2.3 to 3.1 |
| a whole layer of a block's tiles at once, with gathers | 77 ms against 79, in one run | |
| tile by tile, with eight loads through a `volatile` pointer | 3.0 | 4.0 |
| layers, and those loads | 2.6 to 3.2 | 3.1 to 3.6 |
| layers, and finding 64 steps' voxels before loading any | 2.4, 2.5 | 2.8, 3.0 |
| **layers, and plain loads after a compiler barrier** (kept) | 2.1, 2.3, 2.2 | 2.1, 2.5, 2.5 |

With [pictures sent as bytes](reductions.md#a-second-round-against-yt), a call at 256³ fell from 43 to 48 ms to 31 to 35. That is 10 times yt, and 13 at 512³, but 5 at 128³ and below.
The walk is still 42% of the holders' time: each step waits about 20 cycles for two minima, a comparison and an addition.
