# A drain in a partition let revocations be acknowledged that the far gateway never heard of

Found by the rights tester, a model. With three of six holders and a gateway on each side, draining one far holder made three a majority.
The far gateway went on taking a revoked token, and drawing a deleted dataset.

**Cause.** Each gateway counted the holders by its own copy of the catalog, so the two quorums no longer met.

**Fix and cost.** Others go by the list that the silent gateway itself has recorded: see [sessions](../sessions.md).

**Test.** `test_sessions.py::test_a_drain_does_not_make_a_majority_out_of_half_of_the_holders`.
