# Patient large pictures take interactive frames' detail

**Found by** a tester, a model.

**How it showed.** Beside ten streams of 4096x4096, 8 of 23 frames with a limit of 1 s ended at level 3. No release had this.

**Cause.** No finer pass began while the encoder had a queue, though a short frame's picture would have passed it.

**Fix.** A frame counts only the pictures that are due before it.

**Test.** `StalledGateway.PatientPicturesThatQueueForTheEncoderCostAnInteractiveFrameNoDetail`.
