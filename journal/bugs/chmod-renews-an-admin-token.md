# A `chmod` of the site made a stolen admin token the newest

**Found by** the operating tester, a model.

**How it showed.** The token had been replaced on the gateways under 0.2.0, but not in `site/`. After the upgrade and a `chmod -R` of that folder, an added gateway took the stolen token, and revoked the good one on all.

**Cause.** [An earlier fix](old-folder-brings-back-an-admin-token.md) dates the site's token from its file's last change of any kind, for the sake of a spare that is moved there.

**Fix.** A token that was written within 5 s of the site's last key came with the site, and is no newer than its authority's certificate. To undo the earlier fix would have had a new gateway revoke such a spare.

**What went wrong.** At first such a token kept its time of writing. The tester of this fix, a model, copied the site with `cp -r`, which renews that too.

**Cost.** After such a copy, a token that was written to the site later counts as old too. If the first gateway to get it is a new one, it is revoked. That shows at once, as a 401, and writing another cures it. [A note of the date](admin-token-written-after-a-copy.md) has since ended that, but for a site of 0.2.0.

**Tests.** `test_deploy.py::test_a_chmod_does_not_make_the_sites_first_admin_token_seem_new`, `test_a_copy_of_the_site_does_not_make_its_first_admin_token_seem_new`
