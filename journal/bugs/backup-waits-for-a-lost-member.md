# `dlvr backup` waited an hour for a member that had just been lost

**Found by** the storage developer, a model, from a lead.

**How it showed.** A member was paused or killed just after the back-up had chosen it. The command hung, though four members had a quorum.

**Cause.** etcdctl waits for its connection until the command's time is up. That is an hour, for the sake of large snapshots.

**Fix.** If the snapshot has not grown for 10 s, and the member then shows no quorum, etcdctl is ended and the next member is tried.

**Wrong guesses.** A member that is paused earlier costs 10 s, and one that is paused in the middle 18 s. With no leader the command fails after 17 s.

**Test.** `test_catalog.py::test_a_backup_moves_on_from_a_member_that_is_lost_once_chosen`
