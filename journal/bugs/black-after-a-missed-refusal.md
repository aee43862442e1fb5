# A frame that had missed its refusal came black, and blamed hopeless work

**Found by** the audit's `narrow`, a model's, and traced by a developer, a model, with seed 3108.

**How it showed.** A stream's first request, with 1,024 transfer points and a limit of 100 ms, got a black frame after 126 ms. Its `timeout`s were sent at 79 ms and ended at 82.

**Cause.** The request waited 70 ms for its link to be measured, and was taken to have been 65 ms on that link. So a refusal seemed late, and the frame was drawn whatever its chances.
Nothing then kept work that had no hope out of its manifest. A stall of the gateway, or a PNG ahead of the refusal, does the same.

**Fix.** Such a frame is refused at its end if it has a hole whose only events would be hopeless. A late refusal breaks one promise, where the black frame broke two and gave an untrue record.

An outdated view is superseded instead, if its stream has had a picture or a refusal since it arrived. To refuse all of them failed 3 of 2,000 seeds of the simulator.
To supersede all of them left a drag with no answer for 6 s, as the tester of the fixes found.

The tester of the fixes, a model, showed that this covered under half of the cases: a floor is cut into small tasks, each of which would fit alone. So it is also refused if its plan as a whole
needed over 1.56 times its time, unless the holders have become faster since. In its case 4 of 36 frames then had holes, where 20 had: one that had some hope can still end so.

**Still open.** A later tester, a model, sent such requests behind a PNG on 5 Mbit/s, with holders 60 to 120 times slower than a core. 6 of 11 came with three quarters of their blocks missing or more.
0.2.0 refused all 12, 5 to 32 ms late. Every answer then breaks a promise, and which check lets these through was not traced.

**Not taken.** To refuse it at once would also refuse, late, the frames whose forecast is too gloomy, and which now come whole and in time.

**Cost.** The refusal is late, unless the limit is short. It still comes within the limit plus 200 ms. `KnownIssues.AHopelessSketchThatHasMissedItsRefusalIsRefusedLate` shows that.

**Tests.** `AFrameThatMissedItsRefusalBlamesNoHolesOnHopelessWork`, `AFloorThatMissedItsRefusalIsHopelessAsAWholeThoughEachTaskWouldFit`, `AHopelessViewOfADragIsSupersededOnlyIfItsStreamHasHadAnAnswerSince`
