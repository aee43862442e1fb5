# A gateway on a narrow link stayed stale, and denied saved blocks

**Found by** the tester of losses, a model.

**How it showed.** After a stall, a gateway on 20 Mbit/s answered 404 for a saved block for 80 s and more.

**Cause.** etcd sends a watcher's backlog in one message. Only a whole message counted as progress, so after 3 s the watch began again from the same revision.

**Fix.** Bytes of an unfinished message are progress. A watch that is bringing one is neither restarted nor moved to another member, and the
20 s that a caller waits for the replica count from the last progress.

**Cost.** None known.

**Test.** `test_a_change_that_takes_seconds_to_arrive_is_not_begun_again`
