# A hidden block with no copy holds up a drain for ever

**Found by** a reader of the known issues, and shown by a tester. Both are models.

**How it showed.** After a restore, a hidden dataset had a block on record that all its holders had deleted. The drain of one of them never ended, though its disk was empty. Another tester found the same once the dataset was kept.

**Cause.** A drain waited until no copy was on record for the holder, and repair cannot move a block that nobody has.

**Fix.** Once repair has nothing left to do, a drain leaves out the blocks of hidden and kept datasets that the holder lacks. The holder must be up to show that.

**Test.** `test_a_hidden_dataset_is_not_called_deleted_and_its_lost_blocks_hold_up_no_drain`.
