# An admin token that was replaced while the catalog was lost could be put back

**Found by** the rights tester, a model.

**How it showed.** The token was replaced on every gateway before they started on a catalog that was founded again. When one later got its old folder, the stolen token came back, and the good one was revoked.

**Cause.** A gateway revoked only the tokens that the catalog had, and then overwrote its own note of the last one.

**Fix.** It also revokes the token of that note, once its new one is cleared.

**Not built.** To revoke it at the start. If the new token is the stolen one, which only the holders know, none would be left.

**Left.** If every gateway is restarted again before half of the holders have cleared the new token, the old one is not revoked. Nor is it on a catalog that 0.2.0 founded, which clears none, if the back-up lacks it.
A tester, a model, also showed an older fault: after a loss of the catalog and of every gateway's disk, the new catalog does not list the tokens that only holders know to be lost. A gateway that later gets its old folder then revokes the good token, if the holders answer a second late. No fix was tried. The first two have no test. The third is an expected failure: `test_an_old_admin_token_revokes_no_other_after_the_catalog_and_the_gateways_disks_are_lost`.

**What went wrong.** Three expected failures passed. Their stand-in for 0.2.0 had left the gateways' notes, which that release does not make. It now removes them.

**Test.** `test_revocations_at_upgrades.py::test_an_admin_token_that_is_replaced_while_the_catalog_is_lost_cannot_be_put_back`
