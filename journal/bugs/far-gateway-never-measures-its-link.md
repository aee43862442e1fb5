# A gateway that was 200 ms from all its holders refused every frame on an idle cluster

**Found by** the operator's tester, a model, over real TCP. 0.2.0 does it too.

**How it showed.** For 20 to 45 s after a restart, a default frame of eight blocks was refused with "try a limit of 10903 ms". Frames were then coarse for half a minute more.

**Cause.** A probe asked for 0.2 s of the last figure, and counts at least half of its whole time. From so far away it could not beat the one before, so the figure stayed at 4 to 6 Mbit/s on a line of 200.
Refused frames bring no traffic that would raise it.

**Fix.** A probe asks for at least two round trips' worth. In the tester's case no frame is refused now, and the first alone is coarse.

**Cost.** From over 100 ms away, a frame that arrives during a probe waits longer behind it.

**What the fix broke.** The tester of the frames' fixes, a model, found that from 300 ms on such a frame can have holes, if its limit is under about 2.5 round trips: 10 of 107, against none of 109.
Such a frame is [now refused](long-probe-makes-holes.md).

**Test.** `test_a_gateway_that_is_far_from_all_holders_measures_its_link`.
