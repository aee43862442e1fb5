# After a restore, blocks stay unreadable if the holders that have them are full

**Found by** the tester of drains and recovery, a model.

**How it showed.** Back up, replace three holders by drains, fill their heirs, restore, recover. All 27 saved blocks got `no_live_copy` though three live holders had sound copies, 7 times of 7. Making room cured it.

**Cause.** The restored record names the drained holders. Repair puts the heirs' copies on record again, but asked for room even of a holder that has the copy.

**Fix.** A spare copy that fits a place needs no room. One that has failed is tried again if no other holder has room.

**Still open.** The tester of the fix, a model, had the heirs draining too, and all others full. The blocks then stay unreadable until there is room or a drain is cancelled, and the status says that they are stuck.
Not tried: a drain rests on nothing coming on record on its holder. `TheLastCopyIsNotAdoptedOnADrainingHolderThoughAllOthersAreFull` is an expected failure.

**Tests.** `test_blocks_that_were_moved_since_the_backup_are_readable_though_their_holders_are_full` and `AdoptsASpareCopyOnAFullHolderAndTriesItAgain`.
