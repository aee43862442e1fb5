# An admin token that is replaced at an upgrade stays valid on other gateways

**Found by** the tester of the fixes to revocations, a model.

**How it shows.** A gateway first starts as this version with a new admin token. The old one still works on a gateway that was upgraded before.

**Cause.** A gateway revokes only the admin token that is on record under its own name, and 0.2.0 records none. The same goes for a new gateway.

**Fix.** A cluster has one valid admin token. A gateway that restarts with another in place of its last replaces the valid one. For any other gateway,
the token whose file was written later wins, and the other is revoked. `install` keeps the file's time while the token stays the same.

"The last to start wins" needs no clock, but a gateway that is upgraded late, with the stolen token, would revoke the good one.

**Cost.** Gateways cannot have different admin tokens, so a new gateway with a wrong, newer file replaces the cluster's. If a file's time is wrong, the new token
can be the one that is revoked. That shows at once, as a 401, and writing another to a gateway that has the old one cures it.

**Tests.** `test_an_admin_token_that_is_replaced_at_an_upgrade_is_refused_by_all`, `test_an_admin_token_that_is_replaced_on_an_added_gateway_is_refused_by_all`,
`test_a_gateway_that_starts_with_the_older_admin_token_does_not_bring_it_back`
