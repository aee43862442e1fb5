# A join that failed is recorded later

**Found by** a model testing the core.

**How it showed.** A holder's record went back to a dead address and to part-time when another holder joined.

**Cause.** Joins are written in batches, and one that failed stayed in the batch.

**Fix.** It is taken out.

**Test.** `test_a_join_that_failed_is_not_recorded_later`.
