# A gateway that ran through a restore took revoked tokens for ever

Found by the operating tester, a model. It had been added after the back-up, so nobody waited for it, and the holders kept renewing its lease.

**Fix.** A gateway that notices the restore stops serving. For one that cannot, the first gateway on the restored catalog ends all older
[sessions](../sessions.md) through the holders, and a revocation from another catalog stops whoever hears it.

**Cost.** No frames or reads between a restore and the gateways' restart. Two tests had required such reads, and now require a hang-up.

**Test.** `test_sessions.py::test_a_gateway_that_a_restore_has_left_out_serves_no_revoked_token`.
