# After a restore, lost tokens worked until the holders answered

**Found by** the tester of the fixes to revocations, a model.

**How it showed.** A gateway had been down since the admin token was replaced, and started on a restored catalog before the holders. The old
admin token worked, and made a token that outlasted it. With a back-up of 0.2.0, revoked users' tokens worked too.

**Cause.** The admin token skips the wait for the holders. That wait knew a restore only by another catalog's sessions, and 0.2.0 records none.

**Fix.** The admin token waits too, except for the status and the list of gateways. The `forgetful` mark starts the wait, and so does a catalog other than
that of the gateway's last run. A catalog counts as one of 0.2.0 if it has a gateway on record, with or without datasets.

For the admin token, three holders do if all others are down, since a drain needs as many, and the operator must be able to give up the rest. Making a token
needs half of them.

**What went wrong.** The first fix let only the making of tokens wait, and then checked the wrong hash, which is empty for the admin token. Hanging up on
loaders took away their 503 `too_few_holders`, so they get that.

A catalog that was founded again needed [a further fix](refounded-catalog-knows-too-few-holders.md).

**Cost.** From a restore until `dlvr recover`, a gateway that starts serves nobody before those holders have answered.

**Tests.** `test_a_replaced_admin_token_makes_no_token_after_a_restore`, `test_a_back_up_of_0_2_0_lets_no_revoked_token_in_before_the_holders`,
`test_a_replaced_admin_token_is_refused_after_a_restore_before_the_holders`, `test_the_operator_can_repair_a_restored_cluster_that_has_lost_most_holders`
