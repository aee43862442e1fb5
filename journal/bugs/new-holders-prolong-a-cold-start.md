# New holders prolong a cold start

**Found by** a model testing the recovery.

**How it showed.** After a power cut with one dead holder, two new ones in the other groups kept older datasets closed.

**Cause.** Their empty folders counted as wiped ones.

**Fix.** A newcomer has taken no upload, so it does not count, unless some holder's list shows that it once was more than that.

**Test.** `test_new_holders_do_not_prolong_a_cold_start`.
