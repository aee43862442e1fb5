# Another cluster's back-up revoked this one's holders for good

**Found by** a model testing the operator's tools.

**How it showed.** The wrong file was restored, and then the right one. Three holders stayed revoked, and their block got 503 `no_live_copy`.

**Cause.** Holders are known by name. The other cluster had drained holders of these names, and the gateway noted that on its disk, as it must for a catalog that goes back in time.

**Fix.** A gateway that has served under this authority exits at its first read of a catalog that names only others, unless it has run on that very catalog. That excepts a back-up from before a new site.

**Not taken.** To refuse the file in `dlvr restore`. A member has only the catalog's authority, which changes with every admin token.

**Cost.** A gateway that never met the catalog of a back-up from before a new site must be emptied first.

**Still open.** A gateway with an empty disk cannot tell, and a back-up of 0.4.0 names no authority.

**Test.** `test_another_clusters_back_up_revokes_no_holder`.
