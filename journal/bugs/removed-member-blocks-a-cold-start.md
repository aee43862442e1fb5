# A removed member's disk keeps the catalog from starting

**Found by** the operator tester, a model, as a lead before the release of 0.3.0. The storage developer, a model, reproduced it.

**How it showed.** One member had been removed, and had not yet rejoined, when all stopped. The other four disks were copies, as after a move or a `chown`. No quorum ever came.

**Cause.** The removed member's disk was intact, so it was among the best three. Its etcd opened its files, was refused by the other two, and stopped. At each restart it took that place again, and the last two copies waited behind it.

**Fix.** A waiting member asks each running etcd whether its id has been removed, which needs no quorum. If so, its disk counts as damaged, and the next best starts. That loses no write: whoever
knows of the removal has all that was committed before it, and later writes needed a majority without that member. The member that would take the majority's last place waits for these answers.

**Cost.** That member waits up to 3 s if a running one is silent. The question uses etcd's own protocol between members. If a later etcd words its refusal otherwise, the test fails.

**Test.** `test_catalog.py::test_a_removed_members_disk_does_not_keep_copied_folders_from_opening`.

**Not built.** A running member's list of seats is no proof, since it may be older than the asker's seat. A longer trial of etcd would have it elected and then stopped at every cold start.
