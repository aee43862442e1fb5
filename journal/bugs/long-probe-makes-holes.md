# With distant holders, a short frame that met the gateway's probe had holes

**Found by** the tester of the frames' fixes, a model.

**How it shows.** With 12 holders 300 ms away and a gateway of 30 Mbit/s, 6 of 73 frames with a limit of 500 ms lacked most of their blocks on an idle cluster. At 1000 ms they were whole.

**Cause.** Since the probe is sized by the round trip, it is two round trips of filler, on a lane ahead of floors. Admission does not know of it.

**Fix.** A probe tells the link's model when its filler should have come, and a floor must fit behind that. With three holders, in a gateway's first 22 s, 3 of 73 frames of 500 or 700 ms had holes before, and none of 74 after.

**What the fix broke.** The tester of the fixes, a model, found that near holders had 2 s frames refused under `gateway.link_mbit`, since the filler's time went by that cap.
Now only a probe that is sized by the round trip counts, and for at most the time that it was sized for.
Frames of 150 ms on 100 Mbit/s were also blamed on the fix, wrongly: their trials refuse about 4% of them in a gateway's first 10 s, with or without it.

**Not taken.** To book the filler as expected bytes would leave out its round trip, so a frame of 700 ms would still be admitted, and it would raise the link's price. A shorter probe cannot measure from so far away.

**What failed.** Asking for the filler in eight slices, at a multiple of the expected rate, builds almost no queue. But the figure then grows only by that multiple with each probe, and frames interrupt the probes.
Each row is four starts of a gateway on 30 Mbit/s, 300 ms from three holders, with frames of 500 ms for 25 s. A link that seems up to twelve times too narrow has larger frames refused instead.

| filler | refused | with holes | the link as measured after 25 s, Mbit/s |
|---|---|---|---|
| at once, as today | 32 of 110 | 0 | 24 each time |
| at 1.5 times the rate | 0 of 100 | 0 | 2, 8, 12 and 14 |
| at twice the rate | 0 of 100 | 0 | 9, 19, 21 and 24 |

Pacing only the later probes was not tried. An injected delay hides TCP's slow start, so these tests could not show whether the holes would return.

**Cost.** 11 of those 74 were refused. The filler's time goes by the link as measured, so while the first probes still raise that figure, a frame can be refused that would have fitted.
Later probes come once a minute, and only on an idle gateway.

**Tests.** `test_a_short_frame_that_meets_a_long_probe_of_the_link_has_no_holes`, which waits for a probe, `test_a_stated_limit_of_the_link_does_not_lengthen_its_probes`, and `AFloorThatWouldWaitTooLongBehindAProbesFillerIsRefused`.
The first passed without the fix until it waited for the link to be measured: the early probes are far shorter than they mean to be.
The refusal is an expected failure: `test_a_short_frame_that_meets_a_long_probe_of_the_link_is_not_refused`.
