# Frames stop drawing for a delivery that then needs far less

**Found by** the audit's `figures` with seed 3107, a model's. **Fixed.**

**How it shows.** In two of nine runs with such frames, at load averages over 100, a frame has `timeout`s that end early and leaves soon after. The judge is right: by the promise about timeouts such a `timeout` excuses nothing.

| frame | its `timeout`s ended at | what it had kept time for |
|---|---|---|
| A POST of 1024×768 in 2 s | 1,724 ms | By the code, the largest possible PNG, of 2.4 MB. Its own had 0.24 MB. |
| 3000×3000 in 2.5 s, with holes | 1,541 ms | 730 ms on a link that had shown 40 Mbit/s, which is as fast as that client answers pings. It took 21 ms. |
| 3000×3000 in 2 s | 1,232 ms | Its own PNG and the usual margins explain 1,500 ms. The rest was a later frame's slot or the loop's lag: the log does not say. |

**Fix, for the first.** A frame makes a draft if that could gain enough. The gain was counted from the guess at its floor, which errs high. Until the floor has been composed, it now counts from nothing.

**Cost.** Such a frame makes one more PNG if it is still drawing near its end.

**The other two** were ended by [a gate that drops a picture whose timeouts would be early](../true-timeouts.md). To draw on behind a finished PNG was not needed for that, and would make every unfinished frame leave at its last moment.

**Two ways round that gate** were found later, by reading. It applied only while work was still out.

- A holder handed a first try back. The second try seemed hopeless, but only by a deadline that had made way for a large frame's PNG, so it was never sent. On the virtual clock, work of 1.8 s in a frame of 2 s was a `timeout` at 70 ms. Hope is now judged by the time at which the frame may truly end.
- A holder lacked some blocks just before that early deadline, and the rest were said to have run out of time. The gate now applies to every event that says so.

**Cost.** Beside a large frame, such a pass waits for its late piece, and is lost if its PNG then has no room.

**Tests.** `AFrameThatCompressesWellKeepsNoTimeForTheLargestPng`, `WorkThatFitsIsNoTimeoutForBeingHandedBackBesideALargeFrame`, `NoEventMaySayThatTimeIsUpBeforeItIsThoughNoWorkIsOut`
