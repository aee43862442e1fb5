# A reduction said "no live copy" of blocks that had one

**Found by** a model fixing [the same for reads](spare-copy-was-not-read.md).

**How it showed.** The three copies on record had failed and a spare was good, or the holders were up but timed out. The reduction was refused with `no_live_copy`.

**Cause.** It tried only the holders on record, and took whatever they had not done for lost.

**Fix.** While blocks are left over, it asks every live holder for the first 512, every 2 s, and goes on with those that have them. If all have a live copy and still are not done, the reason is `holder_busy`.

**Cost.** Each such search is one call to every holder for each field, and waits up to 1 s for one that has stalled.

**Test.** `test_spare_copies.py`. `test_slow_peers.py` shows `holder_busy`.

[Derivations](spare-copy-was-not-derived-from.md) and [frames](spare-copy-was-not-drawn.md) had the same bug.
