# After a restore, a replaced admin token stayed valid for good

**Found by** the operating tester, a model.

**How it showed.** A gateway had been down since its admin token was replaced, and the back-up was older than that token, or of 0.2.0. All holders were up,
and the token still made admin tokens.

**Cause.** Of the hashes that a holder reports, a gateway keeps only those that the catalog has, so that a holder cannot fill it. The holders answered before the
gateway had put its own token on record, and were not asked again.

**Fix.** It keeps its own admin token's hash too.

**Test.** `test_a_replaced_admin_token_that_the_back_up_lacks_is_refused`
