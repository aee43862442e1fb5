# Frames stop drawing for a delivery that then needs far less

**Found by** the audit's `figures` with seed 3107, a model's. **Fixed in part.**

**How it shows.** In two of nine runs with such frames, at load averages over 100, a frame has `timeout`s that end early and leaves soon after. The judge is right: by the promise about timeouts such a `timeout` excuses nothing.

| frame | its `timeout`s ended at | what it had kept time for |
|---|---|---|
| A POST of 1024×768 in 2 s | 1,724 ms | By the code, the largest possible PNG, of 2.4 MB. Its own had 0.24 MB. |
| 3000×3000 in 2.5 s, with holes | 1,541 ms | 730 ms on a link that had shown 40 Mbit/s, which is as fast as that client answers pings. It took 21 ms. |
| 3000×3000 in 2 s | 1,232 ms | Its own PNG and the usual margins explain 1,500 ms. The rest was a later frame's slot or the loop's lag: the log does not say. |

**Fix, for the first.** A frame makes a draft if that could gain enough. The gain was counted from the guess at its floor, which errs high. Until the floor has been composed, it now counts from nothing.

**Cost.** Such a frame makes one more PNG if it is still drawing near its end.

**Still open.** The other two. A frame that drew on would be late whenever the estimate is right, and the gateway cannot tell when it is.
To keep the picture back and date its `timeout`s later would only hide the fault. What could work is to draw on behind a finished PNG and make another if the links prove wider.
That makes every unfinished frame leave at its last moment with less margin, and was not tried.

**Tests.** `AFrameThatCompressesWellKeepsNoTimeForTheLargestPng`. `KnownIssues.ALargeFrameThatIsDueSoonAfterEndsAnothersDetailEarly` is an expected failure.
