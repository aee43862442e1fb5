# A dead holder could not be drained while any part-time holder slept

**Found by** a model testing the operator's tools.

**How it showed.** It had no copy on record, but "may have one of the 216 blocks that are short of copies". In a lent fleet somebody always sleeps.

**Cause.** The drain of a holder that is down waited until no block at all was short.

**Fix.** Blocks that can be read, and only wait for part-time holders, no longer hold it up.

**Test.** `test_keeping.py::test_a_dead_holder_is_drained_while_another_sleeps`.
