# Appends get a false 503 while holders save large blocks, and some take effect

**Found by** a second storage tester, a model, in an unreleased 0.3.0.

**How it showed.** With three slow holders and an ingest of 256³ blocks, 6 of 23 appends to another dataset were refused as `too_few_holders`. The first of each run had added its timestep.

**Cause.** Since [an append needs holders in three groups](append-after-a-restore.md), it gave them 2 s to write their notes, which wait behind blocks.

**Fix.** Notes have a thread of their own, so they wait for no blocks. An append waits as long as holders in three groups are up and still at work. If they fail after the catalog's change, the refusal says that the timesteps have been added.

**Cost.** One more thread on each holder.

**Test.** `test_busy_holders.py`.

**A wrong first fix.** It only waited longer, for 30 s. A slow holder can have minutes of blocks queued.
