# An added gateway brought back an admin token that was replaced under 0.2.0

**Found by** the rights tester, a model.

**How it showed.** The stolen token had been replaced on the gateway, and not in `site/`. After the upgrade, a new gateway's folder was copied with `cp -r`. The stolen token worked again, and the good one was revoked on all.

**Cause.** The date of the site's token travelled only as its file's time. Without that, [a token dates from the gateway's certificate](old-folder-brings-back-an-admin-token.md), which was new.

**Fix.** [The note of the date](admin-token-written-after-a-copy.md) goes into each gateway's keys too. A token that came with the keys is no newer than its note, just as if the copy had kept its times. A note of another token counts for nothing.

**What went wrong.** A site of 0.2.0 that was copied without times dates even a later token by its authority. That note then outweighed the true time of the same token on a gateway, and a stale gateway's stolen token won,
as the tester of this fix, a model, showed. Where `install` keeps a token's time, it now keeps its note too, or the lack of one: `test_installing_gives_an_admin_token_that_stays_no_other_date`.

**Left.** A folder that 0.2.0 issued has no note. It dates from its certificate, as before.
If such a copied site's good token reaches a gateway by `keys issue` and a plain copy, the guessed date stands, and a stale gateway's stolen token wins. Without the note the good one won. The site cannot tell that case from this bug's, which takes fewer steps. `test_a_copy_of_a_site_of_0_2_0_does_not_date_a_later_admin_token_at_its_founding` is an expected failure.

**Test.** `test_deploy.py::test_an_added_gateway_whose_folder_has_lost_its_times_keeps_the_admin_token`
