# An outvoted member spared another its cold start

**Found by** a run of the tests on crowded cores, in which other bytes took the place of a block that the catalog had forgotten.

**Cause.** A member starts cold unless a majority already serves, and it asked each of them for a read. A member whose writes were outvoted still answers reads.
With two that had run all along it made that majority, so an old image that started a moment late served gateways at once. That gave them their own majority
before the catalog was marked as recovering. Gateways had been cured of the same mistake in `7799c73`.

**Fix.** A member counts only once it has answered a read that goes through the log.

**Test.** The case with a latecomer in `test_a_gateway_acts_on_no_catalog_that_has_yet_to_be_marked`. It failed in its one run before the fix, and passed 10 of 10 after it.
