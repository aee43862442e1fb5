# After a restore, no admin token worked

**Found by** the tester of [an earlier fix](old-folder-brings-back-an-admin-token.md), a model. That fix caused it.

**How it showed.** The admin token had been replaced by one that was copied together with old keys. A back-up from before that was restored, and a gateway with an empty `data_dir` started before the holders.
Both tokens then got a 401, for good.

**Cause.** The gateway went by the tokens' dates, and revoked its own as the older. Then the holders said that the other was lost. The same happened on a catalog that was founded again,
whichever of a current and a stale gateway started first.

**Fix.** Where dates are to decide, the gateway first asks the holders, and a token that they know to be lost takes no part. It does not start until half of them, and at least two, have answered, counting those on the holders' own lists.
Three do if the catalog lacks none and the others are down.

**What went wrong.** At first it waited only while the catalog bore a mark of its loss or had cleared no token, and for half of the holders that had joined. The tester of this fix, a model, lost both tokens again in two ways:
after a recovery, which takes the mark away but records no lost token that is on no gateway, and with one holder of six, which had missed the replacement and joined first.

| not built | why |
|---|---|
| Start at once, and put off only the choice | A token that is neither valid nor lost is a new state, for other gateways and across restarts. No user could be served meanwhile anyway. |
| Wait only if the gateway's own token would lose | A stale gateway whose lost token has the later date would still revoke the good one. |

**Cost.** Such a gateway answers nothing until the holders are up, not even `/v1/status`. Its log says why. In an upgrade they must be upgraded first, and if too many are gone for good, new ones must be added.
A stalled holder delays its start by 5 s. A gateway that has noted another token on its own disk, and so replaces it, waits for nobody.

**Tests.** `test_a_restore_onto_an_emptied_gateway_keeps_an_admin_token_that_came_with_old_keys`, which now waits for the gateway's word in its log where it waited for its start, `test_too_few_holders_do_not_let_a_replaced_admin_token_revoke_the_good_one` and
`test_a_replaced_admin_token_with_the_later_date_revokes_no_other_on_a_catalog_founded_again`.
`test_a_stale_gateways_admin_token_does_not_revoke_the_newest_after_a_restore` now leaves its holders up, since it needs each gateway's verdict before the next starts.
