# New holders keep a cold start recovering

**Found by** a model trying to break the new recovery.

**How it showed.** After a power cut one holder stayed dead, and two new ones in the other groups started first. Uploads got a 503 until `--accept-loss`. 0.4.0 took them.

**Cause.** An empty folder counts as having gaps, so a holder that never had a block looks like one that was wiped.

**Still open.** The rule stays, since without it other bytes replaced saved blocks. A holder that nobody knew before this generation should count for nothing. That is untried.

**Test.** `test_new_holders_do_not_prolong_a_cold_start`, an expected failure.
