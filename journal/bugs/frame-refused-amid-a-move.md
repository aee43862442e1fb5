# A small frame was refused while its dataset moved

**Found by** the test suite, once, on cores that another run of it shared. **Fixed for the only cause that fits. That cause is inferred, since the logs were gone.**

**How it showed.** The last line of `test_a_frame_from_remembered_places_blames_no_healthy_holder` asks two gateways for 96² pixels within 10 s. It was refused, with a suggested limit of 15,379 ms.

**Cause.** A holder measures its speed by its last turn. If it loses its core in the middle of a turn of some microseconds, it reports next to no speed and declines all that it has, until its next probe 0.4 s later.
If that happens to all three holders of a piece in a frame's first 150 ms, the piece has no holder with any hope, and the frame was refused though it had seconds to spare.
On the virtual clock, with the 7,450 ms that the first gateway can leave, this suggests 15,117 ms.

**What was tried, to see it on real processes.**

| experiment | result |
|---|---|
| 387 frames during repeated moves, beside six busy loops, and 121 beside 24 | No refusal |
| 73 frames, while holders were paused for 0.1 to 1.2 s at random | No refusal. Six finer passes had up to 48 tasks declined with seconds left. |
| 38 frames that came just as a pause of 0.6 s ended | No refusal. 10 ms later, the slowest holders reported 300,000 of their usual 100 million. A refusal needs about 12,000. |

So the collapse is real, but we did not catch one that was deep enough.

**Other causes that we ruled out.** Each refusal has its own formula for the limit that it suggests. The refusals for a slow catalog need summaries that are not in memory, and they were.
Admission suggests five times the sketch's time, and that exceeds the limit. A frame that is given up after 1.07 s would give the same number, since the first gateway can also refuse within 40 ms.
But 600 random histories on the virtual clock, with absent copies, declines, lost holders and missing receipts, had no such ending.

**Fix.** A frame with over 5 s left is not refused for a piece whose holder runs at under a twentieth of its usual speed. It keeps trying.

**Not taken.** To bound how far one turn can lower a holder's speed would not help, since the next turns use the same share of the core. To leave the gap out of the speed would flatter a holder whose owner really has its cores.

**Cost.** If the holders stay that slow, such a frame has holes where it was refused.

**Test.** `WholeSketch.ALongFrameOutwaitsHoldersThatLostTheirCoresForAMoment`
