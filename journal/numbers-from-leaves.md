# Numbers from refined datasets

## The problem

Values, boxes, reductions, projections and derived datasets all assumed one grid. A refined timestep has leaves of up to 30 tiers, and other leaves at the next timestep.
Spreading them over the finest grid is what made meshes impossible to load, so every call has to take each leaf as it is. Nothing here has been timed against yt yet.

## Reductions

The holders' kernels did not change. A reduction now carries a box for each tier, and a holder keeps a plan for each. A block's sums are multiplied by its voxels' share of a voxel of tier 0.
That is a power of two, so it adds no rounding, and sums still have the same bits whichever holders answer.

| question | chosen | not chosen |
|---|---|---|
| One fan-out for each tier, or one for all? | One, with the tree in each order. It is 37 kB at most, and holders keep the latest few. | One for each tier needed no change on the holders, but is up to 30 rounds in a row, each waiting for its slowest holder. |
| One reducer for each tier? | No: one reducer changes its plan. | A histogram of 512² bins takes about 10 MB for each reducer and thread. |
| How is an extreme's place sent? | As three indices and a tier. | As an offset, which passes 64 bits from a side of 2²¹ on. |

A projection along an axis sums each leaf's columns as before, and then adds finer columns into their pixel, or repeats coarser ones. So its integral keeps the mass: on 24 tiers it agrees with NumPy to 10⁻¹¹.
Sampling one ray for each pixel would have been no new code, but misses a core that is smaller than a pixel.

Rays that lie in a face belong to the higher voxel, by a nudge of 10⁻⁹ voxels. Taken in each tier's own voxels, that nudge could put one ray on both sides of a face between tiers, or on neither. It is now one length in all tiers.

## Shells differ from yt's

A radial profile differed from yt's by 8e-4 on a real output, where the goal was float32's rounding. yt puts a whole cell in the shell that has its centre. Where the loader has repeated a coarse cell, dlvr does that for each of its eight or more voxels.
To tell which is nearer the truth, `bench/meshes.py` cuts each cell that an edge may meet into 8³. These are the largest differences in the masses of 16 shells, as shares of the heaviest:

| mesh | dlvr from yt | dlvr from the exact | yt from the exact |
|---|---|---|---|
| the core, of ten levels | 1e-3 | 2e-4 | 1e-3 |
| the blast, whose outer shells are one cell thick | 5e-2 | 5e-3 | 6e-2 |

So the difference is yt's own coarseness, and dlvr's shells are five to ten times nearer the exact ones. To match yt, each voxel would have to record the size of the cell that it came from, and the answer would get worse. We left it.
The masses of whole meshes agree to 1e-9, and the tests hold profiles to NumPy's on the same voxels.

## Masses in a phase plot

A weighted histogram gave only the sums of its weights, each scaled by its voxel's share of tier 0's. But a refined dataset has no `voxel_volume` to multiply them by. Answers now have `weight_integral` too, and figures draw that.

## Boxes

A box of a tier has means of the finer leaves. Their stored coarse levels would be 512 times less to read, but they are rounded, and do not say how many voxels had data. So holders average level 0, and send only the means.
A leaf that is smaller than one of the box's voxels sends sums and volumes, which the gateway adds in order of id.

**The price is that a coarse slice through a deep mesh reads all the leaves under it.** A summary of each leaf with its sum and its count would end that for the small ones.
We measured the price on a star of 100,000 leaves, with 24 holders that amount to five cores. A slice through its core took 1.4 s at tier 0, and 0.65 s at tier 3, which has 2048² voxels. One that missed the core took 0.1 to 0.2 s.
That did not seem worth a change to the format of the packs.

## Derived datasets

A leaf's margin is its tier's field. For `a * b` that is the mean of the products, and not the product of the means, so the inputs' own margins are of no use. A holder works out every leaf that a margin meets, and cuts those as a box is cut.
The test uploads the same expression from NumPy into a copy, which accepts only identical blocks. Where a mesh is refined many times within eight voxels of a coarse leaf, the deep leaves are worked out once for each run of leaves that they touch.
