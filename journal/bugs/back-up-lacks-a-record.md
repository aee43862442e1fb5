# A back-up could lack a record that its member had lost

**Found by** a model reading the check of snapshots.

**How it showed.** With a revocation's record gone from the first member's file, `dlvr backup` succeeded, and the back-up lacked it.

**Cause.** The check read each record's checksum, which cannot show an absent one.

**Fix.** The snapshot's records are counted, and other members count theirs at the same revision. The member is passed over if all that answer have more. A record's lost newest version is not found while an older one remains, and nothing is compared once that revision has been compacted.

**Cost.** One more call, and the keys in the command's memory.

**Test.** `test_incomplete_backups.py`.
