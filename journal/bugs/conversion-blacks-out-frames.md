# Frames are black while slow holders convert old blocks

**Found by** a tester, a model.

**How it showed.** With blocks of 256³ from 0.5.0 on holders slowed 20 times, 10 of 60 frames were black.

**Cause.** A level was decoded and coded anew in one step. An injected slowdown then slept off all of that time at once, and sketches with it.

**Fix.** The store pays for its time after each tile.

**Test.** `StoreTest.AFramesReadOfAnOldLevelIsPacedWhileItDecodesAndWhileItCodes`.
