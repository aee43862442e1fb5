# Timeouts named work that was sent with no hope

**Found by** the audit of 0.3.0 and the review of the code, both by models.

**How it showed.** In `bench/audit.py wiped` 53 frames, and a few in other scenarios, had a `timeout` whose task had reached its holder with no time left.

**Causes.** There were three.

- A holder's "absent" for a region or for several blocks left no record, so the piece was sent again whatever the time, only to get one.
- The planner allowed work 1.25 times the time left, the round trip included. With about one round trip left, that is many times what the holder gets.
- A floor's first try was listed even if it was hopeless, and a later one was not.

**Fix.** Each record has a rank (`Excuse`), and only a drawing's best become events. "Absent" is a `failure` of low rank, which stands only if a second try had no hope. The planner judges hope after the round trip.

**Cost.** Such a `failure` lists all of the task's blocks, though the holder may lack only one, or only their region.

**Still open.** A floor that is hopeless and can no longer be refused is sent all the same, and its `timeout`s are then the frame's only events.

**Tests.** `CopiesThatProveAbsentAtTheLastMomentAreNotAskedForAgainToGetAnExcuse`, `NoWorkIsPlannedWhoseTimeTheRoundTripTakes`, `ATryThatHadNoHopeIsNoEventBesideOneThatHad`.
A sweep over limits, speeds and round trips with no fault passed without the fix too, and was dropped.
