# The scrub takes up to two periods, and forgets its place at each restart

**Found by** the storage tester and an outside tester, models, in 0.2.0.

**How it showed.** A whole period after the damage, much of it was unfound.

**Cause.** Each pass had a new random order, which was kept in memory alone.

**Fix.** An item's turn is one of 256 slices of the period, by a hash of its key. The slice and its time are kept in the file `scrub`, and missed slices are made up for.

**Cost.** A holder that was off for long reads as much as it missed, below frames. One small write for each slice.

**Tests.** `StorageServiceTest.TheScrubMakesUpForTheTurnsThatItMissed`; `test_hidden_damage.py::test_the_scrub_finds_all_damage_within_one_period`.
