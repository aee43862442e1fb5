# On a full gateway link, floors waited behind detail, and frames came black

**Found by** the tester of the frames' fixes and the audit's `trickle` and `choke`, all models'. **Fixed, but for short limits.**

**How it showed.** Beside one export on a gateway of 30 Mbit/s, other users' frames of 400² were refused or had holes (see the table).

**Causes.** There were three.

- A holder draws up to 0.1 s of *its own* link ahead, which is megabytes. Behind a narrow gateway those take many seconds to leave, and a floor's result joined the end of that queue.
- Bytes counted when their answer ended. Large answers end rarely, so a full link seemed idle half of the time. Frames were then admitted, and ordered hundreds of backups.
- The link's backlog was at most the bytes that frames still expected. Those of cancelled tasks, and those beyond a forecast, were in nobody's way.

**Fix.** Urgent results have a lane of their own, ahead of all detail. Bytes count as they are read. Heartbeats and urgent reports carry the holder's clock, and what they wait on a full link is added to a floor's forecast.
A floor's task on a holder that has been silent for twice that wait is repeated, though the link is full.

| limit | whole, refused and with holes, before | after |
|---|---|---|
| 500 ms | 3, 19, 18 | 9, 49, 2 |
| 1000 ms | 5, 17, 10 | 21, 1, 0 |
| 2000 ms | 11, 7, 2 | 13, 0, 0 |

Each is one run of 10 s with 8 holders, on four busy cores.

**What failed.** The lane alone left 17 frames with holes at 500 ms, and adding the wait to the forecast left 21. Both waited for the link to seem full. Averaging its load over a longer time did not help.
As part of the link's backlog, the wait also had a tiny picture blended elsewhere, in 5 of 22 runs of `test_blending.py`. So it counts only in floors' forecasts, and 15 runs passed.

**Cost.** A fourth lane, and one more field in heartbeats and in reports.

**Still open.** What the kernels have taken cannot be overtaken. Under `--gateway-mbit` that is about 200 kB for each holder, or 0.4 s here. Frames with less time than that are refused, and those that
are admitted just before the link fills have holes. A rate that the gateway grants was tried in its simplest form, with each of three holders' sockets paced by the kernel to a fixed share.
At 84% of the link in all, 1 of 6 frames of 200 ms got through, at 60% none, and unpaced 2. Why they were still refused was not traced.

**Tests.** `test_an_export_that_fills_the_gateways_link_lets_other_users_floors_pass`, `AFloorThatWouldWaitTooLongOnAFullLinkIsRefused`, `Link.IsFullThoughNoLargeAnswerHasEndedYet`,
and for the rest `test_a_short_frame_is_drawn_beside_an_export_that_fills_the_gateways_link`, an expected failure.
