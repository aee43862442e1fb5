# How does a surface stay closed between tiers?

## The problem

A coarse leaf samples between its own voxel and the mean of the fine ones. A fine leaf samples between its own voxel and the repeated coarse one. So the field jumps at their face, and 435 of 160,000 rays passed through an opaque plane.
Leaves are drawn on different machines, and each knows only its own voxels and one more on every side.

## Options

| option | result |
|---|---|
| Fill the margins so that both sides agree | The contract fixes the margins, and saved leaves have them. |
| Send each ray's side of the surface with the partial image, and add hits while blending | Not built. It is exact at every level, but changes the codec and the blend, and a gateway has no normals. |
| Let the fine leaf work out the coarse one's sample from its own coarser level | Not built. It needs a second brick for each leaf, fails for tiers more than three apart, and can give a hit in a leaf that the ranking has dropped. |
| **Let both take the coarse voxel at the face** | Both have that very float, whatever their tiers, and it lies in both leaves' ranges, so ranking and reading stay as they are. No ray passes in the same plane. |

A task carries two bits for each face of a leaf, and only for surfaces.

## What it costs

The shared value is half a coarse voxel from the face. So the surface can have a ridge of that height at the seam, and a translucent one can be met three times there.
Blocks at different levels still sample different fields, in uniform datasets too. A surface is sure to be closed only at full detail.
