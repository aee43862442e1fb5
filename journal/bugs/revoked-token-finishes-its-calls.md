# A revoked token finishes what it had begun

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** An admin token made a new admin token 30 s after its revocation, by sending the body of a call that it had opened. Holders still took a revoked writer's grant.

**Cause.** A token was checked once, with the header. Holders checked grants by their signature alone.

**Fix.** A call checks its token again after each wait and before each change. Gateways tell holders which tokens may write.

**Cost.** A restarted holder takes no loader's blocks until it has heard from a gateway.

**Tests.** `test_upload_identity.py`: `test_revoking_a_token_ends_the_calls_that_it_had_begun` and `test_holders_refuse_the_grant_of_a_revoked_token_even_after_a_restart`.

**Not built.** Grants of a few seconds, and a list of revoked tokens on holders: see [sharing a gateway](../sharing-a-gateway.md).
