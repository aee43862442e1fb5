# Views from inside large blocks

The worst close views of 256³ blocks were from inside the volume. We guessed that the block around the eye counted as magnified, and was drawn in doubles.
That was wrong: in 38 such views `requests_bench` found next to no effort in doubles. But four of them were *forecast* at up to 43 times their effort.

## The cause

If the eye lies within 500 slips of a plane of voxel centres, so do all the steps of a ray along that axis. A slip grows with the scene, so with large blocks that is 0.04 voxels at level 0.
Every block on the axis then fell under the strict [rule](error-budget.md), which the gateway takes to mean doubles. No level is forecast below a coarser one, so doubles at level 3 spoiled all four.

The rule already let off a picture with no ray within 0.05 radians of the axis. Now it lets off each such ray, on holders and in the forecast. The cone is 0.6% of a 60° picture at its centre.
On the way we found that the block around the eye was checked along x alone. It is now checked along all three axes.

## What it gains

Of 1,000 random views of a 1024³ supernova, two thirds from inside, 81 had or were forecast doubles at some level. These are their means with 128² rays, before and after:

| level | forecast, millions | effort, millions | views forecast at over 2.5 times their effort | slowest drawing, ms |
|---|---|---|---|---|
| 0 | 78.1, 10.8 | 15.8, 12.0 | 47, 3 | 610, 213 |
| 1 | 40.7, 5.4 | 5.4, 5.4 | 42, 1 | 85, 72 |
| 2 | 26.2, 2.7 | 2.7, 2.6 | 33, 1 | 24, 16 |
| 3 | 7.6, 1.2 | 1.6, 1.4 | 12, 0 | 68, 10 |

Efforts are counted. The times are from one run each, on a machine whose load differed, and prove little. Each block was a scene of its own, and larger scenes take doubles more often.

## Where the time goes

Means of the 38 views at level 0, in ms of one core, as decoding + drawing. Up to 14 ms of the drawing is set-up. None of this was made faster.

| transfer | 512² rays | 128² rays |
|---|---|---|
| fog | 154 + 858 | 143 + 102 |
| layers | 67 + 328 | 67 + 76 |
| shells | 60 + 225 | 59 + 66 |
| opaque | 21 + 83 | 21 + 24 |

Overviews with gaps in their transfer function have the opposite fault, which remains: at level 0 with 128² rays, they take 2.2 to 2.6 times their forecast.

The change has not been compared with the commit before it on a whole cluster.
