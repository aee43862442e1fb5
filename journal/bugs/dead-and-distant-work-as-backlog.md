# Work that was gone, or far from due, got frames refused

**Found by** two testers, both models: see [refused trials](refused-trials-refuse-others.md) and [exports](export-gets-others-refused.md).

| how it showed | cause | fix |
|---|---|---|
| Just after one user's heavy frame was refused, another's was too. | Its sketch stayed booked until its holders next reported. | The booking is taken back when the sketch is handed back, replaced or refused. |
| Beside a frame of thousands of tasks, limits of 300 ms were refused. | A sketch was taken to wait for the loop to read every answer that was out. | It counts a quarter of those that were ordered with over 0.8 s left, or in the background. The loop's measured lag counts as before. |

**Cost.** None was seen in the simulator. Neither fix was measured alone on real processes, and the quarter is a judgement.

**Still open.** Other gateways learn that the work is gone only from the holders' next reports, within 0.4 s. A sketch that is still on trial counts in full.

**Tests.** `Backlogs`, both of which were expected failures.
