# One stalled holder made holes on an idle cluster

**Found by** the history tester, a model.

**How it showed.** With six holders and no regions, one was paused. Frames lacked 32 of 216 blocks, whose other two holders were never asked. With one copy of each region they were black.

**Cause.** A piece can be drawn only by holders that have all of its blocks, which may be just one. It was split only once it had none, and a silent holder counts for 2 s.

**Fix.** No piece is planned that fewer than three holders have at level 3, if its parts would have others.

**Cost.** Without regions, a small cluster draws more and smaller pieces.

**Test.** `TwoStalledHoldersMakeNoHolesThoughTheyAloneHaveARegion`

**Not chosen.** To split a piece only once it is at risk would throw away its stripes so far, and plan under the most pressure.

Three unit tests expected a region with one holder to be drawn whole, which is this bug. Their regions now have three, and they assert what they did.
