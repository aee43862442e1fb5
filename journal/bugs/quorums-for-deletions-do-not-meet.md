# A deleted dataset was served after a restore, and other deletions were needlessly `unsettled`

**Found by** a model testing the operator's tools, and a model reading the recovery's design.

**How it showed.** It was served if all holders were part-time, or some had been written off. With one of two steady holders down and seven others up, deletions failed, and named nobody.

**Cause.** The holders that note a deletion and those that a recovery hears were counted from different sets.

**Fix.** Most of all holders always suffice, since a recovery now hears half of all. Pools with no steady holder go by groups. No quorum can cover write-offs, so gateways remember deleted ids, and refuse those datasets meanwhile.

**Cost.** After a loss, holders that were long absent count against the half. A gateway stores 8 bytes for each deletion.

**Test.** `test_recovery_quorums.py`.
