# An admin token that was written just after a copy of the site was revoked, and the stolen one stayed

**Found by** the rights tester, a model.

**How it showed.** A script copied `site/` with `cp -r`, wrote a new token, renewed, and installed on a rebuilt gateway first. The new token got a 401.

**Cause.** [An earlier fix](chmod-renews-an-admin-token.md) took any token whose file is within 5 s of the site's last key for the site's first one.

**Fix.** `keys init` and `keys renew` note the token's checksum and date in `site/admin-token.date`. The noted token keeps that date, and any other is new. Times of files decide only where no note came with the keys.

**What went wrong.** At first any note of another token made the site's new. The tester of this fix, a model, put a back-up of 0.2.0 over the site, and its stolen token became the newest:
`test_a_back_up_of_0_2_0_that_is_put_over_the_site_has_no_new_admin_token`.

**Cost.** One more file in the site. `keys issue` only reads it, so that it still works on a site that is read-only.

**Left.** A site of 0.2.0 has no note until its first renewal, so the 5 s still count there. The manual says so.

**Test.** `test_deploy.py::test_an_admin_token_that_is_written_just_after_a_copy_of_the_site_is_new_and_keeps_its_date`
