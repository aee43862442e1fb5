# One user's refused frames get another user's frames refused

**Found by** the tester of the loaders' fixes, a model.

**How it shows.** One user asks three times a second for a costly surface, and is refused after a trial. Another's default frames, which take 0.7 s, were then refused 14 times in 18, and 9 in 15. It depends on how their requests fall: a later run had none in 8.

**Cause.** A floor on trial is booked on its holders in full, and counts twice over in others' admission. The booking outlives the refusal until the holders' next reports.

**What failed.** Taking the bookings back at the refusal cleared the model's backlog, but 3 of 12 frames were still refused in the one real run, so it was not kept.
Those probably came during a trial. A cure would have to count a floor on trial only until its verdict, on every gateway.

**Fix.** A gateway remembers for 5 s each heavy floor that it refused after a trial. A request that is no easier, from that user or stream or with that transfer function,
has its trial in the background. No gateway counts background work against a floor. A request with the suggested limit is easier, and so is urgent as usual.

**Cost.** Such a repeat yields to other work, so on a busy fleet it is refused more readily.

**Still open.** The first trial counts against others until the holders' next reports, for up to 0.4 s. Nothing tells it beforehand from a heavy floor that will be admitted.

**Tests.** `AHeavyFloorThatIsAskedForAgainAndAgainGetsNoOtherFrameRefused`, and `ARefusedTrialLeavesABacklogThatCountsAgainstOthers`, an expected failure.
