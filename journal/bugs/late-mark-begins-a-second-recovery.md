# A member that was late with its mark began the recovery again

- **Found by.** Our tests, on busy cores.
- **How it showed.** Seconds after a recovery had ended, uploads got a 503 again, and a dataset that was made meanwhile was closed.
- **Cause.** Every member marked a cold start by itself, however late. Once each mark began a generation, that also ended fresh write-offs.
- **Fix.** Only the first mark in a term of Raft counts. Writes are lost only in an election, and any election raises the term above all in the surviving log.
- **Cost.** One more round trip before the mark.
- **Test.** `tests/cluster/test_cold_starts.py`: `test_a_member_that_is_late_with_its_mark_begins_no_second_recovery`.
