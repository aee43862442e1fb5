# The background changed scores and their order

**Found by** the frames tester and an outside tester, both models.

**How it showed.** On white, 397 of 427 places in the list held another block than on black.

**Cause.** The survey took the background for what lies behind each block.

**Fix.** It always takes black.

**Cost.** On a light background the order of the blocks suits the picture a little less.

**Test.** `Ranking.TheBackgroundChangesNoScore`.
