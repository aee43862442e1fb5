# A shared view's audience is refused for the encoder

**Found by** a tester, a model.

**How it showed.** 30 streams asked for one view of 4096x4096, and 55 of 90 requests were refused. No release had this.

**Cause.** Admission booked an encoding for each follower, though they share one PNG.

**Fix.** Only a frame that draws books one.

**Test.** `Sharers.AnAudienceBooksTheEncoderOnce`.
