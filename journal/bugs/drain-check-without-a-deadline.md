# A drain's check had no deadline, and copies went on for nobody

**Found by** a model listing [every wait](../waits.md).

**How it showed.** By reading: a slow check outlasted its command, which began another beside it. A holder went through all sources of an order whose gateway had left.

**Cause.** Only the check's steps had limits, and the copier was not given its call's stop token.

**Fix.** A check is answered after 30 s with "still checking", and the next call joins it. Stopping it could keep a large drain from ever ending. The copier asks no further source after a stop.

**Cost.** A region whose order times out is begun anew.

**Test.** `DrainChecks.*` and `StorageServiceTest.CopiesNothingForACallerThatHasLeft`.
