# A holder's wait for a core counted three times

**Found by** a developer, a model, tracing refusals in tests on busy cores.

**How it showed.** Small frames with limits of seconds were refused while other programs had the holders' cores.

**Cause.** Such a holder reports four times its longest gap as a backlog, and a fiftieth of a core as its speed. Admission counted that backlog for the sketch, and again for what other gateways may be admitting. It then doubled the drawing at that speed, as a margin.

**Fix.** A starved holder's figures are cautious already, and count once.

**Cost.** A frame that is now admitted can have holes if the owners then take the cores for longer.

**Test.** `Backlogs.AStarvedHoldersWaitCountsOnce`
