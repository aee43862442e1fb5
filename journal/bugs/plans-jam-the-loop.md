# A large mesh's users make everybody's answers late

**Found by** a tester, a model.

**How it showed.** Four users dragged 200,000 leaves. Of 521 requests of other users, 16 were late and 57 refused.

**Cause.** Plans and their tasks were made on the event loop, and cost as much as the view has leaves.

**Fix.** Workers make them from snapshots. See [the design](../gateway-under-pressure.md).

**Test.** `planning_test.cpp`.
