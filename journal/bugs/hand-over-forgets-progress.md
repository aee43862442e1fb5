# A new director starts grace periods again, and stops filling a new holder

**Found by** the storage tester, a model, in 0.2.0.

**How it showed.** A holder stayed at 0.71 of its share for good. A director that restarted often would never have replaced an absent holder.

**Cause.** Both were kept in the director's memory alone.

**Fix.** Its report in the catalog has since when each holder is down, and which are being filled. A successor starts from that.

**Cost.** Gateways whose clocks differ make a grace period longer or shorter by as much, and never longer than the successor's own count.

**Tests.** `test_repair.py`: `test_the_grace_period_outlasts_directors`; `RepairPlanTest.FillingGoesOnOnceTheHolderHasSettledAgain`.
