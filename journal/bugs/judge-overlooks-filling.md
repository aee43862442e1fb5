# The audit called a true event false after a holder had been filled

**Found by** the audit's `mass` scenario, a model's.

**How it showed.** Unsent work on a block was blamed on three holders, and after the run one of them no longer had the block. That holder's log shows that it had drawn it at level 0.

**Cause.** The judge allowed for moved copies only after a wipe or a long outage. Repair also moves them with no outage, to fill a holder that has under half its share.

**Fix.** The judge allows for them only if a gateway's metrics show that repair has copied something. That is stricter after an outage that moved nothing.

**Test.** `bench/audit.py 8102 mass`
