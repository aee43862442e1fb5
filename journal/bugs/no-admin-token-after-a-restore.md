# After a restore, no admin token worked

**Found by** the tester of [an earlier fix](old-folder-brings-back-an-admin-token.md), a model. That fix caused it.

**How it showed.** The admin token had been replaced by one that was copied together with old keys. A back-up from before that was restored, and a gateway with an empty `data_dir` started before the holders.
Both tokens then got a 401, for good.

**Cause.** The gateway went by the tokens' dates, and revoked its own as the older. Then the holders said that the other was lost. The same happened on a catalog that was founded again,
whichever of a current and a stale gateway started first.

**Fix.** Where dates are to decide, the gateway first asks the holders, and a token that they know to be lost takes no part. If the catalog may have forgotten, it does not start until half of them, or three, have answered.

| not built | why |
|---|---|
| Start at once, and put off only the choice | A token that is neither valid nor lost is a new state, for other gateways and across restarts. No user could be served meanwhile anyway. |
| Wait only if the gateway's own token would lose | A stale gateway whose lost token has the later date would still revoke the good one. |
| Always wait for half of the holders | In an upgrade, a stolen token would stay valid until they were upgraded. |

**Cost.** Such a gateway answers nothing until the holders are up, not even `/v1/status`. Its log says why. On any other catalog, a stalled holder delays its start by 5 s.

**Tests.** `test_a_restore_onto_an_emptied_gateway_keeps_an_admin_token_that_came_with_old_keys`, which now waits for the gateway's word in its log where it waited for its start, and
`test_a_replaced_admin_token_with_the_later_date_revokes_no_other_on_a_catalog_founded_again`.
`test_a_stale_gateways_admin_token_does_not_revoke_the_newest_after_a_restore` now leaves its holders up, since it needs each gateway's verdict before the next starts.
