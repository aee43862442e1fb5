# One holder with a slow disk kept a gateway with a new admin token from starting

**Found by** the rights tester, a model. [An earlier fix](no-admin-token-after-a-restore.md) caused it.

**How it showed.** One of six holders took 4 s to sync, under uploads. A rebuilt gateway answered nothing for minutes, with no warning, and the stolen token stayed valid.

**Cause.** Every holder that had named its lost tokens, from memory, also had to give its list of holders within 5 s. That waits behind its syncs.

**Fix.** A holder that gives no list counts as not heard. The tokens that it has named still count as lost.

**Test.** `test_hung_disk.py::test_a_gateway_with_a_new_admin_token_starts_beside_it`
