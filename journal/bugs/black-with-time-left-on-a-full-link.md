# On a gateway of 100 Mbit/s, about 1% of frames had holes with much of their limit unused

**Found by** the tester of the promises, a model: 4 of 495 frames, with six users, 1024² pixels and a limit of 1000 ms. Two were black, and came after about 600 ms. **One cause is fixed.**

**Cause, by the log and by reading.** The floor's answers queued on the link behind others' detail. One compose had lately taken 101 ms on busy cores, so the frame kept time for such a compose, and for the largest possible PNG.

**Fix.** Floors' answers now [pass detail](floors-wait-behind-detail.md). The tester's script had no holes before that (253 frames) or after (242), so it shows no gain.

**Not tried.** A draft for every late floor would tell its size. But a draft is skipped exactly when it would take longer than it can save.

**Test.** `KnownIssues.AFloorThatSlowsDownAfterItsVerdictLeavesHolesWithNoFault` shows holes of this kind, and `KnownIssues.AFloorThatIsALittleLateIsBlackThoughItsMarginsGoUnused` the unused time.
