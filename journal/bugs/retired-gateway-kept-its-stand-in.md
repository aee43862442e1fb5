# Revocations waited for a gateway that was retired through 0.2.0

**Found by** the tester of the fixes to revocations, a model.

**How it showed.** After an upgrade, revocations took 3.6 s, and were `unsettled` with half of the holders down. They named a retired gateway.

**Cause.** A gateway of 0.2.0 retires another without ending the session that stands in for it.

**Fix.** A gateway that starts ends the stand-ins whose name is off the record. The one that did the retiring does so at its own upgrade.

**Cost.** None known.

**Test.** `test_no_revocation_waits_for_a_gateway_that_was_retired_through_0_2_0`
