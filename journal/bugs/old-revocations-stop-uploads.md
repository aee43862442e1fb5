# After an upgrade, holders that 0.4.0 revoked count as lost

**Found by** a model testing the fixes of recovery.

**How it showed.** With two old revocations and one holder off, the upgrade's cold start never ended.

**Cause.** Their records lack the mark that their copies were made again, and that was set only outside a recovery.

**Fix.** Unless a loss is known, it is set during one too, for a holder that was revoked before it began.

**Test.** `test_holders_that_an_earlier_release_replaced_prolong_no_cold_start`.
