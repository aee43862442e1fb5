# Blocks were lost after `dlvr drain` had returned

**Found by** the tester of the operator's tools, a model.

**How it showed.** An older back-up was restored, three holders were replaced by drains, and `dlvr recover` ran, or a user repeated one upload. When the drained holders were then destroyed,
408 to 672 of 1,000 saved blocks had no copy left, in 4 runs of 4. Restoring a back-up just after the drains lost 304 to 736, in 4 of 5.

**Cause.** A drain leaves forgotten copies on the holder that leaves. A recovery recorded the lowest holder of each group, so the leaver beat its heir. A restored record names the leavers anyway.
The audit then saw three homes that read their copies back, and dropped the heirs' as spare. Repair began to copy them back, but the operator had been told that those holders could go.

**Fix.** A recovery records a draining holder only where no other has the block. A holder that stays drops no spare copy of a block with a draining home. And no spare copy is dropped until the
director has put the drains that it remembers back into the catalog. Another gateway may remember more, so a holder that stays also keeps its spares while the catalog is `forgetful`.

**Wrong guess.** That looking for draining homes before and after the reading back would do for that last part. The log showed the gateway directing before it had reminded the catalog, and
a hundred drains would take longer to record than an audit.

**Cost.** A spare copy on a holder that stays lasts until the drains of its block's homes have moved it, and after a restore until `dlvr recover`.

**Limit.** A catalog that is founded again knows no drain. The manual says to repeat them.

**Tests.** `test_drained_holders.py`. `test_drain.py::test_spare_copies_stay_until_a_restored_catalog_is_recovered`. Without the fix the leavers had all 216 blocks on record, and two heirs lost nearly all of theirs. `ADrainingHolderGoesOnRecordOnlyWhereNoOtherHasTheBlock`.
