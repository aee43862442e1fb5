# An outdated view is superseded late for a distant client

**Found by** a developer, a model.

**How it showed.** By reading, and on the virtual clock: with a round trip of 90 ms, the notice came 40 ms late.

**Cause.** It left 50 ms before the deadline, whatever the round trip and the loop's lag.

**Fix.** It allows for both.

**Test.** `StalledGateway.AnOutdatedViewIsSupersededInTimeForADistantClient`.
