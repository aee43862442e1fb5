# A gateway without the catalog tells an upload that its dataset does not exist

**Found by** the tester who checks a record against the promises, a model.

**How it showed.** A dataset was deleted and made again while one gateway was cut off from the catalog. Uploads through that gateway got a 404, which is final, so no client tried another.

**Cause.** Holders tell such a gateway of deletions, but not of new datasets. An upload's length is checked against the dataset before anything needs the catalog.

**Fix.** Before an upload by name is denied its dataset or timestep, the gateway catches up with the catalog. If it cannot, the answer is a 503.

**Since then.** No gateway [denies anything from memory](../unknown-is-not-no.md), so uploads need no rule of their own.

**Test.** `test_a_gateway_without_the_catalog_denies_no_upload_a_name_that_is_in_use_again`.
