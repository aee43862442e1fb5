# On a refounded catalog, too few holders can vouch for a replaced admin token

Open.

**Found by** the tester of the fixes to tokens and sessions, a model.

**How it shows.** A gateway and one holder of five were down when the admin token was replaced. They are the first to start on a catalog that was founded again.
The old token works, and can make another that lasts. If the gateway's `data_dir` is empty, it works with no holder at all.

**Cause.** The catalog knows only the holders that have joined it, so one of one is half. With an empty `data_dir`, nothing tells it from a new cluster's.

| not built | why |
|---|---|
| Ask for three holders | An operator who has lost the catalog and one holder of three could not run `dlvr recover`. |
| Count the holders in the holders' own lists | Those have long-dead holders too, and only a recovery puts them on record, where they can be drained. It needs the admin token. |
| Let every gateway wait for holders at every start | A gateway that restarts while most holders are down would serve nobody, nor would a new cluster's. |

**Tests.** Expected failures: `test_one_holder_of_five_cannot_vouch_for_a_replaced_admin_token`, `test_a_gateway_with_an_empty_data_dir_takes_no_replaced_admin_token`
