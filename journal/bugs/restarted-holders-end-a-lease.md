# Without the catalog, a gateway stops serving once most holders restart together

**Found by** a model testing the core. **Open.**

**How it shows.** Three of five members are down, and four of six holders restart. The gateway reaches all six, but hangs up on frames and reads until the catalog is back. `/healthz` wrongly says that it reaches too few.

**Cause.** A holder vouches that no token was revoked only for the time since its own start, as it may have come back with an old disk. Too few can then vouch for the gap.

**Not tried.** To count them would let a revoked token work. Hearing from every holder, of which one ran throughout, is not enough either: a revocation is settled by a majority.

**Test.** `test_restarted_witnesses.py`, an expected failure.
