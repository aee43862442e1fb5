# A holder that was joining went uncounted, so a replaced admin token revoked the good one

**Found by** the developer who ran the sanitizers, a model.

**How it showed.** Once, under ThreadSanitizer's slowness: on a catalog that was founded again, a stale gateway let dates decide on the word of two holders of five.

**Cause.** It took the holders on record before it asked them, and counted those that the catalog lacked afterwards. One that joined in between was in neither count, so two seemed half.

**Fix.** Both counts go by the catalog as it was before the questions.

**Test.** `test_revocations_at_upgrades.py::test_too_few_holders_do_not_let_a_replaced_admin_token_revoke_the_good_one` met it by chance. No test forces that order, and the cause was found from the logs and by reading.
