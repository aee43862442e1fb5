# A short stutter ends long frames as sketches

**Found by** a tester, a model.

**How it showed.** After stutters of 1 s, 159 of 385 frames with a limit of 5 s ended at level 3. No release had this.

**Cause.** An overload lasted 1.5 s past its last sign, and ended every interactive frame with its sketch.

**Fix.** It ends once the loop's turns have been short for 0.4 s, and a frame that can outwait it does.

**Test.** `StalledGateway.AFrameThatOutlastsAnOverloadIsRefined`.
