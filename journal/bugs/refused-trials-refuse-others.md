# One user's refused frames get another user's frames refused

**Found by** the tester of the loaders' fixes, a model. **Open.**

**How it shows.** One user asks three times a second for a costly surface, and is refused after a trial. Another's default frames, which take 0.7 s, were then refused 14 times in 18, and 9 in 15. It depends on how their requests fall: a later run had none in 8.

**Cause.** A floor on trial is booked on its holders in full, and counts twice over in others' admission. The booking outlives the refusal until the holders' next reports.

**What failed.** Taking the bookings back at the refusal cleared the model's backlog, but 3 of 12 frames were still refused in the one real run, so it was not kept.
Those probably came during a trial. A cure would have to count a floor on trial only until its verdict, on every gateway.

**Test.** `ARefusedTrialLeavesABacklogThatCountsAgainstOthers`, an expected failure.
