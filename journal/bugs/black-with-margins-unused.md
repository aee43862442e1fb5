# Under steady load, a few frames with a limit of 500 ms came black with 270 ms unused

**Found by** the tester of the promises, a model: 1 of 335 and 1 of 292 such frames, on two busy cores. **Open.**

**Cause, by the logs.** One late stripe of a floor that is a single piece makes every block missing. Drawing ended at about 410 ms, since a late floor too keeps the margin, the loop's lag, the time to compose and the allowance for loss.

**Not tried.** Without the allowance for loss it would have about 60 ms more, but a frame that met a stall would be late.

**Test.** `KnownIssues.AFloorThatIsALittleLateIsBlackThoughItsMarginsGoUnused`, an expected failure.
