# An upgrade let lost tokens in

Found by the operating tester, a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| In a half-finished upgrade, a revocation was acknowledged at once, and a gateway of 0.2.0 without the catalog went on taking the token. | Revocations wait for sessions, and 0.2.0 has none. | An upgraded gateway records one in its stead. | `test_sessions.py::test_revocations_wait_for_a_gateway_that_is_not_upgraded_yet` |
| A stolen admin token had been replaced on the gateways, as 0.2.0's manual says. `dlvr keys renew` and `install` put it back, and the good one was recorded as lost. | The site still had the stolen one. | `install` keeps a copy of the token that it installed, and stops before it would overwrite any other. | `test_deploy.py::test_installing_replaces_no_admin_token_that_was_changed_by_hand` |

**Cost.** While a gateway of 0.2.0 is silent, revocations are `unsettled` until most holders are upgraded. To replace a token that `install` did not put there, delete it first.
