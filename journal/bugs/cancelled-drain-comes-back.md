# A cancelled drain comes back into a catalog that was founded again

**Found by** the tester of the storage fixes, a model.

**How it shows.** A gateway is down while a drain is cancelled, and the catalog is lost and recovered. When that gateway starts, the holder drains
again. If that leaves two groups, every upload gets a 503.

**Cause.** `CatalogMemory::plan_drains` compares its count of the holder's drains with that of the new catalog, which starts at 0. Nor does it check
that three groups are left.

**Fix.** The first gateway of a new catalog records its `origin`, which a back-up keeps. Drains are recorded again only in a catalog of the same origin,
and only if three groups are left. That check alone would not have done: the cancelled drain would still be back wherever a group has two holders.

**Cost.** A drain is not recorded again if the holder that was to take over has not yet joined the older catalog.

**Tests.** `test_a_cancelled_drain_stays_out_of_a_catalog_that_was_founded_again`, `test_a_drain_that_is_recorded_again_leaves_three_groups`
