# Just after a recovery, the status says that no block is short

**Found by** the tester who checks a record against the promises, a model.

**How it showed.** After `dlvr recover` with two holders down, 360 of 512 blocks had under three copies. For a second or two the status said 0, and called that current.

**Cause.** A recovery records stand-ins for the holders that it missed, and leaves it to the audits to find that they lack the blocks. The holders still counted as checked, and the director's last report as true.

**Fix.** A recovery makes every holder unchecked. The director's report names the last recovery that it allows for, in a new field, and is current only if that is the latest.

**Still open.** The tester of the fix, a model, found the same while a recovery runs. Only its own gateway knows that it does, so the others would need a record that ends with that gateway's session. Not tried:
`test_the_status_counts_no_stand_ins_while_a_recovery_runs` is an expected failure.

**Limit.** Until repair has copied a block, `…/holders` can name a stand-in, as it can a holder that has just lost its disk.

**Test.** `test_the_status_does_not_count_a_recoverys_stand_ins_as_copies`.
