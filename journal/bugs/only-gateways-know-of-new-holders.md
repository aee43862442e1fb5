# Only gateways know of holders that joined while the older ones were off

**Found by** a model testing rollbacks.

**How it showed.** With the gateway's disk lost too, a recovery ended without three newer holders, and other bytes replaced their block.

**Cause.** A holder took uploads as soon as the catalog had it.

**Fix.** It is a newcomer until most older holders, or some in three groups, have synced its name. Repair may use it meanwhile.

**Cost.** Three healthy new holders take no upload while too many older ones are off and not written off. A join takes a second write to the catalog.

**Test.** `test_holders_take_uploads_only_once_older_ones_know_them`, and `RecoveryModel`.
