# A timestep of two uploads was drawn with seams

**Found by** a model testing the storage.

**How it showed.** Uploads of two volumes each won some blocks of one timestep. It became ready, and its frames failed `dlvr verify`. So did those of an uploader that sends wrong margins.

**Cause.** A block is drawn with the margin that came with it, and nothing compared that with its neighbours.

**Fix.** Whoever makes a block's levels also sums the voxels that it shares with each of its 26 neighbours, at every level, with random signs that are opposite on the two sides.
Each page of the catalog keeps four such sums, added up over its blocks. In a whole timestep they cancel, or its frames are refused with 409 `margins_differ`. Uploads, `ready`, reads and reductions are as before.
`dlvr derive` makes margins from the neighbours' own voxels, so it gives a copy that is drawn rightly. A recovery computes the sums again.

| option | why not |
|---|---|
| Refuse a block that differs from a saved neighbour | Of two racing uploads, both could lose. It needs 26 digests a block, and transactions over the neighbours' pages. |
| Keep the timestep from being ready | `ready` is promised to list the timesteps whose blocks are all saved. |
| Heal the margins in place | A saved block would change its fingerprint, on which repeated uploads, receipts, audits and recovery all rest. |
| An exact digest in place of sums | This was the first design. But a volume that is computed piece by piece may round otherwise in each, and would never be drawn. yt's particles were suspected of that, though three small fields showed none. |

These were weighed, and not built.

**Cost.** 38 bytes for each 128 blocks in the catalog, and one more pass over each block's faces. Views of a mixture that meet no seam are refused too.

**Limits.** Margins pass if they differ by under about 4 steps of float32, as a root mean square over all shared voxels. In 1024³ with blocks of 32, that is one voxel that is 0.5% off, or one face that is 0.01% off.
A timestep with blocks that 0.4.0 recorded is drawn unchecked [until they have been read](older-timesteps-had-unchecked-seams.md).
Both limits were [ended later](../exact-margins.md).

**Tests.** `test_seams.py`, `seams_test.cpp`.
