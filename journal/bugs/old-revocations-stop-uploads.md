# After an upgrade, holders that 0.4.0 revoked count as lost

**Found by** a model testing the fixes of recovery.

**How it showed.** With two old revocations and one holder off, the upgrade's cold start never ended.

**Cause.** Their records lack the mark that their copies were made again, and that was set only outside a recovery.

**Fix.** Unless a loss is known, it is set during one too, for a holder that was revoked before the catalog got its present format.

**Wrong guess.** At first that was any holder revoked before the recovery began. A model testing this fix lost a block by it: each cold start begins the recovery anew, so holders that were revoked in its first part passed. `test_holders_revoked_in_a_recovery_still_count_after_a_restart` shows that.

**Test.** `test_holders_that_an_earlier_release_replaced_prolong_no_cold_start`.
