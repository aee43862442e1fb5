# On a refounded catalog, too few holders could vouch for a replaced admin token

**Found by** the tester of the fixes to tokens and sessions, a model.

**How it showed.** A gateway and one holder of five were down when the admin token was replaced. They were the first to start on a catalog that was founded again.
The old token worked, and could make another that lasted. If the gateway's `data_dir` was empty, it worked with no holder at all.

**Cause.** The catalog knows only the holders that have joined it, so one of one was half. With an empty `data_dir`, nothing tells it from a new cluster's.

**Fix.** The doubt belongs to the token, not to the catalog: one that the catalog has not cleared waits for half of the holders, counting those in the holders' own
lists, and for two at least. That needs no way to tell a new cluster from a refounded one, and it is on record, so no later start waits.

Three earlier designs each locked somebody out: an operator who has lost most holders, or a new cluster's. The way out is that a token which was written since the gateway's last
run on this catalog cannot have been lost with an earlier one. So it is cleared at once, and so is the one that `dlvr up` makes.

**What no design can do.** If half of the holders missed the replacement or lost their disks, and nobody else is up, nothing that runs knows of it. To wait for more would
need a new token whenever two holders of four are lost. Holders get their lists only once there is a dataset, so until then two are enough.

The nodes that run then have the very disks that they would have if the token had never been replaced, and in that case it must work, or a lost catalog could not be recovered with the cluster's token.
So no rule on their side can tell. Nor does it help to hold a replacement back until most holders have noted it: the stolen token would only stay valid for longer.

**Cost.** A new site's admin token works only once two holders run. After the loss of the catalog and of over half of the holders, it must be replaced. One new key in the catalog.

**Tests.** `test_a_few_holders_of_five_cannot_vouch_for_a_replaced_admin_token`, `test_a_gateway_with_an_empty_data_dir_takes_no_replaced_admin_token`,
`test_a_new_admin_token_recovers_a_lost_catalog_from_the_last_holder`. What is left: `test_holders_that_all_missed_a_replacement_do_not_bring_the_admin_token_back`, an expected failure.
