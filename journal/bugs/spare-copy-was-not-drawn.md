# A frame lacked a block that had a good spare copy

**Found by** a model fixing [the same for reductions](spare-copy-was-not-reduced.md).

**How it showed.** A block's three holders on record were down, and a fourth had a copy. Reads and reductions used it. Frames had a hole.

**Cause.** Frames were planned only on the copies on record.

**Fix.** When a block or its colours can be had from none of those, the gateway asks every live holder, and the piece stays open meanwhile. Holders that say yes become its candidates, or its lenders.
The events are made before the search, so a hole still names the three on record.

**What would not do.** Putting the spare in a home's place, which would change those events. Nor a search for each frame: with 600 holders and a lost site, that would fill the gateway's link.
So frames share the answers, and a gateway asks for at most 512 blocks in 2 s.

**Cost.** A frame with a true hole shows its first picture a round trip later. If a holder has stalled unnoticed, that is up to 1 s, or a quarter of its time.

**Left.** If over 512 blocks are lost, those beyond the first that frames ask for may never be searched. Without the catalog, a frame whose holders say that they lack a block is still refused with `from_memory`.

**Tests.** `test_spare_copies.py`, and `SpareCopies` in `true_events_test.cpp`.
