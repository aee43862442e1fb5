# Blocks were lost after `dlvr drain` had returned

**Found by** the tester of the operator's tools, a model.

**How it showed.** An older back-up was restored, three holders were replaced by drains, and `dlvr recover` ran, or a user repeated one upload. When the drained holders were then destroyed,
408 to 672 of 1,000 saved blocks had no copy left, in 4 runs of 4. Restoring a back-up just after the drains lost 304 to 736, in 4 of 5.

**Cause.** A drain leaves forgotten copies on the holder that leaves. A recovery recorded the lowest holder of each group, so the leaver beat its heir. A restored record names the leavers anyway.
The audit then saw three homes that read their copies back, and dropped the heirs' as spare. Repair began to copy them back, but the operator had been told that those holders could go.

**Fix.** A recovery records a draining holder only where no other has the block. A holder that stays drops no spare copy of a block with a draining home. And no spare copy is dropped until the
director has put the drains that it remembers back into the catalog. Another gateway may remember more, so a holder that stays also keeps its spares while the catalog is `forgetful`.

**A second tester,** a model, got past that in two ways.

| it showed | now | cost |
|---|---|---|
| All 216 blocks were lost if the drains were not put back: the back-up was older than the heirs, or the gateway had lost its disk too. | A drain drops its holder's spare copies before it returns, so a catalog that names that holder finds them lost, and takes the heirs'. | One more fence and reading back at a drain's end. A frame under way that asks the leaver must ask another holder. |
| The heirs were drained too, and their drains returned on the strength of the first leavers. 376 of 512 were lost. | No copy is given up on the strength of a holder whose drain has ended. | Such a drain waits until repair has moved the other's copies. |

**Wrong guess.** That looking for draining homes before and after the reading back would do for that last part. The log showed the gateway directing before it had reminded the catalog, and
a hundred drains would take longer to record than an audit.

**Cost.** A spare copy on a holder that stays lasts until the drains of its block's homes have moved it, and after a restore until `dlvr recover`.

**Limit.** A catalog that is founded again knows no drain, and a restored one may not. Repair can then give a drained holder copies again, if it has not yet audited that group's heir. Rebalancing can even give them all three of a block's. So the manual says to repeat drains, and [holders now tell of their own](drained-holders-are-filled-again.md). Copies that are on no record stay on the leaver, and so do those that its disk cannot drop.

**Tests.** `test_drained_holders.py`. In `test_drain.py`: `test_spare_copies_stay_until_a_restored_catalog_is_recovered`, `test_blocks_outlast_a_restore_that_forgets_the_drains_of_their_holders`, `test_a_drain_relies_on_no_holder_that_has_been_let_go`. Without the fix the leavers had all 216 blocks on record, and two heirs lost nearly all of theirs. `ADrainingHolderGoesOnRecordOnlyWhereNoOtherHasTheBlock`.
