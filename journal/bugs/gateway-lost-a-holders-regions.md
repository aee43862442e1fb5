# A gateway lost a holder's list of regions

**Found by** a run of the tests on crowded cores: `test_what_a_release_stored_opens_whole` waited in vain for its regions.

**How it showed.** The status counted 15 copies of 18, while the holders had all 21. The gateway neither used that holder's regions nor gave it any, for as long as the connection lasted.

**Cause.** A dial began reading before the fleet had given the connection its reader. The two steps reach the I/O thread together, but it breaks off after a millisecond.
The holder's first message, its list of regions, then went to the router, which drops it. With 12 holders that happened 8 times in 177 starts of a gateway.

**Wrong guesses.** That revoked holders' copies were counted, and that wobbling speeds kept copies moving. The right cause was also dismissed once, since a sleep
in the first step did not bring it about. A log line in the router did show it.

**Fix.** Reading begins after the caller's own step: 0 times in 379 starts.

**Test.** None orders these steps. Every test that waits for its regions after a gateway's start can meet it.
