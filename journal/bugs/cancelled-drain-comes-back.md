# A cancelled drain comes back into a catalog that was founded again

**Found by** the tester of the storage fixes, a model.

**How it shows.** A gateway is down while a drain is cancelled, and the catalog is lost and recovered. When that gateway starts, the holder drains
again. If that leaves two groups, every upload gets a 503.

**Cause.** `CatalogMemory::plan_drains` compares its count of the holder's drains with that of the new catalog, which starts at 0. Nor does it check
that three groups are left.

**Open.** No fix was tried. Drains should be recorded again only in a restored catalog, and never below three groups.

**Test.** `test_a_cancelled_drain_stays_out_of_a_catalog_that_was_founded_again`, an expected failure
