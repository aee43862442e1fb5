# A recovery blanks other datasets' frames on slow links

**Found by** a storage tester, a model, before the release of 0.3.0.

**How it showed.** While a timestep of 65,536 blocks was recovered over links of 2 Mbit/s, frames of another dataset had no blocks for 2.5 s.

**Cause.** A holder sent its [receipts](../receipts.md) on the control lane, which overtakes frames. It also read them on the one thread that uploads' notes wait for.

**Fix.** They take the bulk lane and the reading threads, like the list of blocks beside them.

**Test.** `test_forgetful_catalog.py::test_a_holders_receipts_give_way_to_frames`.
