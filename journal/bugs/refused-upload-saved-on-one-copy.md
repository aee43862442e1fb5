# A restart saves a refused upload on one copy

**Found by** a model testing the operator's tools. **Open.**

**How it shows.** With two of three holders stalled, an upload gets 503 `too_few_holders`. After a restart without them, the block is saved and ready on one copy. If that disk is then lost, it is unreadable, and other bytes get a 409.

**Cause.** A recovery must allow that unheard holders have the other copies. Only a definite refusal marks its copies as refused, and no 503 counts as one.

**Not tried,** for lack of time: to mark them when no commit was ever sent. The mark must not hit another gateway's upload of the same bytes.

**Test.** `test_a_restart_saves_no_upload_that_had_too_few_holders`, an expected failure.
