# A back-up could hold an outdated record

**Found by** a model reading its own fix for absent records.

**How it showed.** A member that had lost a record's newest version gave a back-up with the older one, and no complaint.

**Cause.** Only the number of records was compared with other members, and having more, as after a lost deletion, passed too.

**Fix.** Every key and the revision of its last change must agree with another member at the snapshot's revision. The snapshot must also reach the last write that another member had before it began.
If the others have compacted that revision meanwhile, only what has not changed since is compared. Before, nothing was then.

**Cost.** One call for every 1,000 records.

**Test.** `test_a_back_up_passes_over_a_member_that_lacks_a_newest_version`.
