# On a gateway of 100 Mbit/s, about 1% of frames had holes with much of their limit unused

**Found by** the tester of the promises, a model: 4 of 495 frames, with six users, 1024² pixels and a limit of 1000 ms. Two were black, and came after about 600 ms. **Open.**

**Cause, by the log and by reading.** The floor's answers queued on the link behind others' detail. One compose had lately taken 101 ms on busy cores, so the frame kept time for such a compose, and for the largest possible PNG.

**Not tried.** A draft for every late floor would tell its size. But a draft is skipped exactly when it would take longer than it can save.

**Test.** `KnownIssues.AFloorThatSlowsDownAfterItsVerdictLeavesHolesWithNoFault` shows holes of this kind, but not this trigger.
