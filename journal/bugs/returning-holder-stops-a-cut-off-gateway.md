# A gateway without the catalog stops serving when a holder returns or joins

**Found by** the tester of the storage fixes, a model.

**How it shows.** The gateway reaches every holder, but hangs up from 10 s after the change until it has the catalog again.

**Cause.** The roll call ends a session whose witnesses lack any holder that is up. That came with the fix for revocations that waited on a dead
gateway's old list.

**Open.** No fix was tried. Undoing it would bring those `unsettled` revocations back. Ending only lists that lack many of today's holders may do.

**Test.** `test_a_gateway_without_the_catalog_serves_on_when_a_holder_returns`, an expected failure
