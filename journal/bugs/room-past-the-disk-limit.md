# A holder past its owner's disk limit claimed room

**Found by** a model testing the storage.

**How it showed.** With the limit lowered below what was stored, the status showed room. The next upload made the holder delete all its regions, and was then refused there.

**Cause.** The room under the limit was cut off at zero first, and the regions' bytes were added afterwards.

**Fix.** The room is what would be left without the regions, cut off last.

**Test.** `StoreTest.AStorePastItsLimitHasNoRoomAndKeepsItsRegions`.
