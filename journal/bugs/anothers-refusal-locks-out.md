# One user's refused frame got other users refused for five seconds

**Found by** the tester of the scheduler's fixes, a model. One user asked for eight large frames at once, and the last was refused. Another's small frames in the same colours were then refused, with suggested limits of 15 to 39 s. 0.2.0 did not do this.

**Cause.** A heavy floor that fails its trial is remembered, and the like is then tried in the background. Likeness went by effort over limit, so a light frame with a short limit was like a heavy one with a long limit.
And her floor had failed only because it stood behind her other frames.

**Fix.** A repeat must also be nearly as heavy in itself. The refusal of a user's further frame is not remembered, unless it was a repeat.

**Test.** `Shares.ALighterFloorIsNoRepeatOfAnotherUsersRefusedOneThatHadMoreTime`.
