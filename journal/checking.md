# Checking pictures at true size

## The problem

`dlvr bench` must hold every frame to a reference, on a 2.2 TB timestep that fits in no memory. Reading blocks back is no
way: one ray crosses about 50 blocks of 64 MB, which is over 4 minutes on a 100 Mbit/s link.

## What was chosen

The reference renderer asks an abstract source for one voxel at a time. For a formula, a small cache on each thread makes
only the voxels beside the ray, at the one level that is asked for: 16×2×2 level-0 voxels at levels 0 and 1, up to 16×8×8 at
level 3. Rows of 16 fill the generator's vector lanes.

| level | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| ms a ray, 8192³, fog | 15 | 22 | 40 | 97 |

The coarse levels are the dear ones, because a level-3 voxel is the mean of 512 others. So the benchmark takes two samples.
Quality needs many pixels, but only at level 0. The check against a manifest needs that manifest's levels, and a few pixels
of each of thousands of frames will find a wrong block or level. At 8192³ those are 256 and 8 pixels. The price is that a
fault in a small part of one frame goes unseen there.

Frames are checked after the run, from a temporary file, so that checking takes no CPU from the cluster while it is timed.

The checks of time, order and manifests are pure functions of a record, so that a simulator can call the same ones.
