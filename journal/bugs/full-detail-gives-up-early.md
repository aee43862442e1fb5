# A frame at full detail gave up with time left

**Found by** a tester of 0.2.0, a model.

**How it showed.** It ended after half of its limit, or after 18 s of ten minutes.

**Cause.** A frame had [one finer pass](../scheduler.md), and ended with it.

**Fix.** Such a frame [keeps asking until its time is up](../../docs/internals/scheduling.md#passes).

**Tests.** `HolderFaults.AFullDetailFrameKeepsTryingUntilItsTimeIsUp`.
