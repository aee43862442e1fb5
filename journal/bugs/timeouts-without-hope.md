# Timeouts named work that was sent with no hope

**Found by** the audit of 0.3.0 and the review of the code, both by models.

**How it showed.** In `bench/audit.py wiped` 53 frames, and a few in other scenarios, had a `timeout` whose task had reached its holder with no time left.

**Causes.** There were four.

- A first try is due when it is expected, so a tiny one was due at once, and handed back.
- The planner allowed work 1.25 times the time left, the round trip included. With about one round trip left, that is many times what the holder gets.
- A floor's first try was listed even if it was hopeless, and a later one was not.
- A holder's "absent" for a region or for several blocks leaves no record, so the piece is sent again whatever the time.

**Fix.** A first try gets 5 ms more. The planner judges hope after the round trip. Each record has a rank (`Excuse`), and only a drawing's best become events.

**Cost.** None was measured.

**What failed.** For the fourth, "absent" was recorded as a `failure` that stood only if no second try had hope. The tester of the fixes found that this blamed holders for 7 sound blocks
of 8, and it was undone. If a holder named the block that it lacks, the others would still have no true event.

**Still open.** The fourth, and a hopeless floor that can no longer be refused. Both are in `known_issues_test.cpp`.

**Tests.** `ATinyFirstTryIsNotDueAtOnce`, `NoWorkIsPlannedWhoseTimeTheRoundTripTakes`, `ATryThatHadNoHopeIsNoEventBesideOneThatHad`, `NoSoundBlockIsBlamedOnAHolderThatLacksAnother`.
A sweep over limits, speeds and round trips with no fault passed without the fix too, and was dropped.
