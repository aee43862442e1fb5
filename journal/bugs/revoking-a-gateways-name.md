# `dlvr keys revoke` with a gateway's name shut that gateway out for good

**Found by** the operating tester, a model.

**How it showed.** The command said that no such holder had joined, and exited with 0. Every holder then hung up on the gateway, also after a restore.

**Cause.** Any name can be revoked as a holder's, and nodes hung up on that name whatever its role.

**Fix.** A gateway's name is refused, and a holder's revocation shuts out only a holder, so a gateway can be given the name later.

**Test.** `test_revoking_a_holder_never_shuts_out_a_gateway_of_that_name`
