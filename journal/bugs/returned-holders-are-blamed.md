# Holders that had been away for two minutes were blamed after their return

**Found by** the tester of the record, a model. **Fixed in part.**

**How it showed.** Three holders were started after 120 s. For over a second after they had joined, frames were black with `failure`s, and a read got a 503.

**Cause.** After two minutes a gateway dialled a holder only every 2 s.

**Fix.** It waits 10 ms for each absent holder, but at least 0.1 s and at most 2 s. So up to ten are dialled as often as after a short absence.

**Not taken.** A holder joins through one gateway, so its joining cannot tell the others.

**Cost.** Up to 100 failed dials a second on each gateway, for as long as holders stay away.

**Still open.** With more holders away, the wait is longer. So it is for a machine that was off, since a dial then waits for TCP's retries.

**Tests.** `AFewHoldersAreFoundAsSoonAfterALongAbsenceAsAfterAShortOne`, and the expected failure `OneOfManyHoldersThatWereLongAwayIsBlamedForSecondsAfterItsReturn`.
