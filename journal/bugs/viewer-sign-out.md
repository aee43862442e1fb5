# Sign out left the data on show

**Found by** the viewer's tester, a model.

**How it showed.** After a failover from a paused gateway, and in a second tab, the picture stayed and dragging fetched more.

**Cause.** It only reloaded the page, from the gateway that had served it.

**Fix.** It hangs up on every call and the stream, clears the page, and reaches other tabs through the storage event. A tab that was opened at another gateway's address has a sign-in of its own.

**Test.** `test_signing_out_needs_no_gateway_and_reaches_every_tab`
