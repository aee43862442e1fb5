# Adding holders during a long frame cost it detail

**Found by** the tester of the promises, a model. Six holders joined during a `full_detail` frame of 105 s. It ended with 62 and 165 of 486 blocks at level 1, and hundreds of failures of healthy holders.

**Cause.** A frame kept the homes that its blocks had when it arrived. Repair keeps a moved copy for 15 s, and limits go up to 600 s.

**Fix.** After its first 5 s, a frame follows the record. An event for work that could not be sent names the homes of that moment.

**Test.** `HolderFaults.ALongFrameFindsBlocksThatRepairHasMovedMeanwhile`.
