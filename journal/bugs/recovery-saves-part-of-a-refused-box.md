# A plain restart saves part of a box that got a 409

**Found by** a model testing the operator's tools.

**How it showed.** A box lost the race for its first block. After `dlvr down` and `up`, or `dlvr recover`, its second block was saved, and the timestep was ready as a mixture.

**Cause.** Only the block in conflict was marked. The others lay unmarked in three groups, which a recovery takes for a saved block whose receipts are lost.

**Fix.** After any definite refusal, the gateway marks the upload's unsaved copies. A recovery takes such content only with a receipt, which shows that another upload has saved it since.

**Test.** `test_refused_boxes.py`, and `FoundBlocks.WhatWasRefusedComesBackOnlyIfItWasSavedSince`.
