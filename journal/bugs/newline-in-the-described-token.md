# The newline of an admin token's file got into `cluster.json`

**Found by** the tester of the operator's tools, a model.

**How it showed.** The description's token was no valid header, and `dlvr up` no longer saw that a gateway was retired.

**Cause.** `up` took the whole file, and gateways its first word.

**Fix.** Both take the first word.

**Test.** `test_the_description_has_the_admin_token_without_its_files_newline`
