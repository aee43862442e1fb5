# Timeouts named work that was sent with no hope

**Found by** the audit of 0.3.0 and the review of the code, both by models.

**How it showed.** In `bench/audit.py wiped` 53 frames, and a few in other scenarios, had a `timeout` whose task had reached its holder with no time left.

**Causes.** There were four.

- A first try is due when it is expected, so a tiny one was due at once, and handed back.
- The planner allowed work 1.25 times the time left, the round trip included. With about one round trip left, that is many times what the holder gets.
- A floor's first try was listed even if it was hopeless, and a later one was not.
- A holder's "absent" for a region or for several blocks leaves no record, so the piece is sent again whatever the time.

**Fix.** A first try gets 5 ms more. The planner judges hope after the round trip. Each record has a rank (`Excuse`), and only a drawing's best become events.

For the fourth, a holder's "absent" now names the blocks that it lacks, and those get a `failure`. A lost region gets one if no other try had hope.
The sound blocks beside a lost one are asked for again. If under two round trips are left, their first try stands as a `timeout` that ends with the frame.
`7406 wiped` then had no untrue event among 23,773.

**Cost.** None was measured. A result has one more field.

**What failed.** For the fourth, "absent" was recorded as a `failure` that stood only if no second try had hope. The tester of the fixes found that this blamed holders for 7 sound blocks
of 8, and it was undone.

A hopeless floor that has missed its refusal is [refused at its end](black-after-a-missed-refusal.md).

`wiped` still fails on three shared cores. Seeds 8101 and 8102 had 10 refusals after 201 to 315 ms, one hopeless `timeout`, and five `timeout`s whose tasks were not in their holders' logs.
One of those holders was killed 0.4 s later, so its last lines may have been lost, but that was not shown. One block's unsent work was blamed on three holders that no longer had it after repair.

**Tests.** `ATinyFirstTryIsNotDueAtOnce`, `NoWorkIsPlannedWhoseTimeTheRoundTripTakes`, `ATryThatHadNoHopeIsNoEventBesideOneThatHad`, `NoSoundBlockIsBlamedOnAHolderThatLacksAnother`,
`CopiesThatProveAbsentAtTheLastMomentAreBlamedAloneAndNotAskedForAgain`.
A sweep over limits, speeds and round trips with no fault passed without the fix too, and was dropped.
