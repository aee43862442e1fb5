# A gateway that outlived its catalog had holders refuse new tokens' loads

**Found by** the operating tester, a model.

**How it showed.** One gateway was left running while the catalog was founded again. Through the others, `dlvr ingest` with a new token failed with
"the grant's token has been revoked".

**Cause.** Gateways told holders which tokens may write, as of an edition of the catalog. The old catalog's edition was higher, and its list lacked the token.

**Fix.** They now tell of the tokens that are lost. That never stops being true, so editions are gone from lists and grants. Having the old gateway
withdraw its list would not have helped where it is frozen.

**Cost.** Eight bytes in each list for every token that was ever revoked. A token that a restore has merely forgotten keeps its grants for their hour, though no copy of its gets recorded.

**Test.** `test_a_gateway_that_outlives_its_catalog_voids_no_new_tokens_grants`
