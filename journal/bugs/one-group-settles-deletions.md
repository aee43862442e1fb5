# After a restore, one group of three opens the gate

**Found by** a model trying to break the new recovery.

**How it showed.** A group was off during a deletion, and started first after a restore. The deleted dataset was served, and a `DELETE` hit it in place of its successor.

**Cause.** One group is enough to show any block, and was taken to show any deletion too. But those are confirmed by a majority in any groups.

**Fix.** Deletions count as known only once half of the holders have answered, or the others are written off.

**Cost.** After a restore, older datasets are refused while two of three groups are away. So the test of a recovery from the last of three holders now writes the other two off.

**Test.** `test_one_group_does_not_settle_what_was_deleted`.
