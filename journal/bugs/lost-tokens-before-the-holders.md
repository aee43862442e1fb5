# After a restore, lost tokens worked until the holders answered

**Found by** the tester of the fixes to revocations, a model.

**How it showed.** A gateway had been down since the admin token was replaced, and started on a restored catalog before the holders. The old
admin token worked, and made a token that outlasted it. With a back-up of 0.2.0, revoked users' tokens worked too.

**Cause.** The admin token skips the wait for the holders. That wait knew a restore only by another catalog's sessions, and 0.2.0 records none.

**Fix, in part.** Making a token waits for the holders. The `forgetful` mark starts the wait too.

**Still open.** The old admin token can make every other call until a holder answers. The operator needs some of those, such as the status and
drains, to repair a cluster whose holders are down, and they have not been told apart. A back-up of 0.2.0 without datasets gets no mark.

**Cost.** From a restore until `dlvr recover`, a gateway that starts takes no user's token, and makes none, before half of the holders have answered.

**Tests.** `test_a_replaced_admin_token_makes_no_token_after_a_restore`, `test_a_back_up_of_0_2_0_lets_no_revoked_token_in_before_the_holders`,
and the expected failure `test_a_replaced_admin_token_is_refused_after_a_restore_before_the_holders`
