# Under steady load, a few frames with a limit of 500 ms came black with 270 ms unused

**Found by** the tester of the promises, a model: 1 of 335 and 1 of 292 such frames, on two busy cores. **Fixed** by [one deadline](../one-deadline.md).

**Cause, by the logs.** One late stripe of a floor that is a single piece makes every block missing. Drawing ended at about 410 ms, since a late floor too keeps the margin, the loop's lag, the time to compose and the allowance for loss.

**Fix.** A frame with no picture keeps no time for a send that stalls. If it meets one, it is late.

**Test.** `Endings.ASketchThatIsALittleLateUsesItsMargins`
