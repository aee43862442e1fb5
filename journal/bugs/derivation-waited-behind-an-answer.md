# A derivation waited for a copy that its holders sent to a slow one

**Found by** a model testing the fixes to the core.

**How it showed.** Two holders that lent 1 GB were refilling one that lent 3 Mbit/s. Deriving one local block of 256 took over 300 s, and not 1 s.

**Cause.** To [keep to 500 MB](a-task-was-read-before-it-was-refused.md), the steps that compute a new block borrowed from the room for answers. An answer keeps that room until its last byte has left.

**Fix.** From 1 GB on, those steps have an account of their own, in which nothing waits for a peer.

**Cost.** On such a holder, a large answer and such a step can again be in memory together, as in 0.4.0. With all kinds of work at once, four runs at 1 GB (954 MiB) peaked at 687 to 714 MiB.

**Test.** `test_owners_memory.py::test_a_derivation_does_not_wait_for_a_copy_that_is_sent`.

**Still open** under 1 GB, where that test is an expected failure. Without the turns, the table on that page has peaks that leave no room for a block of colours. A bound on the wait would pass the owner's limit whenever it ran out. The answer would have to be read from disk as it is sent.
