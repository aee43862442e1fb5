# The old view was "Current" while a gateway completed an edit

**Found by** the viewer's tester, a model.

**How it showed.** With the gateway paused, another dataset, scale or range left the old picture "Current" for 4 s or for good.

**Cause.** The clock started only with the frame, and `/v1/resolve` waited 4 s for each gateway.

**Fix.** The state is "Drawing…" from the edit, and "Late" at its limit. The call leaves a silent gateway as soon as the stream would. Its time is taken off the frame's limit, unless it is under a twentieth of that.

**Test.** `test_an_edit_that_waits_for_a_gateway_is_not_current_and_becomes_late`
