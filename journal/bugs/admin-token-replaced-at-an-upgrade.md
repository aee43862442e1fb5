# An admin token that is replaced at an upgrade stays valid on other gateways

**Found by** the tester of the fixes to revocations, a model.

**How it shows.** A gateway first starts as this version with a new admin token. The old one still works on a gateway that was upgraded before.

**Cause.** A gateway revokes only the admin token that is on record under its own name, and 0.2.0 records none. The same goes for a new gateway.

**Open.** No fix was tried. Revoking every other admin token would let a new gateway with a wrong file shut the operator out of all the others.

**Test.** `test_an_admin_token_that_is_replaced_at_an_upgrade_is_refused_by_all`, an expected failure
