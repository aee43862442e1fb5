# Exact margins, and older timesteps

## The problem

The [comparison of margins](bugs/mixed-uploads-have-seams.md) left two ways to a wrong picture. It let margins differ by about 4 steps of float32, as a root mean square over all shared voxels. In 1024³ with blocks of 32, that hides one voxel that is 0.5% off. And a timestep of 0.4.0 was [drawn unchecked](bugs/older-timesteps-had-unchecked-seams.md) until its blocks had been read.

## An exact comparison

| option | outcome |
|---|---|
| Require the four existing sums to be zero | No new field. But their signs are ±1, so two equal differences cancel in each sum half of the time, and in all four once in 16. One-step differences are all equal. |
| Add a digest: the sum of a 64-bit hash of each shared voxel and its place, negated on one side | Chosen. It costs 9 bytes a page and one more hash for each shared voxel. One difference always shows, and several cancel once in 2⁶⁴. |

Both zeros still count as alike, as do all kinds of no data, because they draw alike.

## Which timesteps it applies to

A volume that was rounded piece by piece has been drawn so far, and must still be.

My first guess was to be exact wherever every block has a digest. But a recovery or a copy reads the blocks again and gives them all one, so an old timestep would have stopped being drawn after a loss of the catalog.

So the dataset's record says how many of its first timesteps an earlier release described. A record without that field means all of them. Holders' notes carry the record, a copy inherits the count, and timesteps appended later are exact. The price is that a timestep which an earlier release described but left empty keeps the tolerance. That was [ended later](bugs/empty-old-timestep-takes-false-margins.md).

## Our own loaders must be exact

Every test passed with exact margins, which proved little: a difference in the last bit of a double seldom changes a float32. So I compared doubles, on the voxels that two pieces share.

With 400,000 SPH particles on 128³ voxels, 39,815 of 65,536 shared voxels differed, because yt counts from the corner of each piece. None differed in float32, but the sizes of the differences gave a chance of 1 in 10⁸ for each. A volume of 1024³ has several times 10⁷ shared voxels, so such loads would often have ended in a timestep that is never drawn.

Rounding to fewer bits would only make that rarer. Particles are now deposited on fixed tiles, and the last 32 are kept. The resampling of spherical grids showed no differing double, and meshes add each voxel's cells in one order.

## Timesteps with no sums

| option | outcome |
|---|---|
| Draw them until the background has read them | That was the bug. |
| Refuse them until then | After an upgrade every old timestep is shut for as long as the background takes to reach it, however small it is. |
| Let a frame start the reading of its timestep, and wait briefly | Chosen. |

At first the frame waited for up to half of its limit if the blocks seemed few enough. That broke the promise of time: on a cluster of 0.4.0 with stalled holders, a frame with a limit of 4 s was refused after 2.0 s.
No estimate can help, since a frame that has waited can neither be drawn unchecked nor be refused in time. So it now waits for 130 ms, is then refused with `margins_unchecked`, and the reading goes on.
A movie of old timesteps would stop at each of them, so the command and the Python client ask again, as they do past a rate limit. A timestep that has lost a block can never be compared, so a request can say `unchecked_margins`, which its manifest repeats.

A model other than the author checked the tests that were changed with this work, and found each as strict as before or stricter.
