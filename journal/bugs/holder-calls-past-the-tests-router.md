# A test's holder called past its router

**Found by** a model running the cluster tests on a swamped machine.

**How it showed.** `test_a_holder_whose_connection_leads_nowhere_calls_again` gave up waiting for another call, once.

**Cause.** The test was wrong. A holder keeps gateways' addresses on its disk. After a slow start it had noted the gateway's own, and called that and not the router, so the test cut no line of it. With a pause of 4 s there, 1 of 4 runs failed.

**Fix.** The gateway moves to another address, so only the router leads to it. Ten runs with that pause passed, and ten without. The checks are unchanged.
