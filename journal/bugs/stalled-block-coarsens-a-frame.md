# One stalled, unimportant block coarsened a whole frame

**Found by** a tester of 0.2.0, a model.

**How it showed.** The frame fell from 48 to 21 dB.

**Cause.** The picture was the pass with fewer missing blocks, however little they mattered.

**Fix.** It is [the pass with the least expected error](../scheduler.md).

**Tests.** `HolderFaults.AStalledBlockThatCannotBeSeenCostsNoOtherBlockItsDetail`.
