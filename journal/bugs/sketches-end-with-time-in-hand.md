# Sketches ended in holes with time in hand, or were past saving when they could still be refused

**Found by** a developer, a model, tracing the holes that [earlier fixes](sketches-share-a-core.md) had left on ten holders slowed 10 to 60 times. **Partly open.**

| how it showed | cause | fix |
|---|---|---|
| Frames with holes came 120 ms before they were due. `dlvr simulate --random 1 --seed 1102` had a late refusal. | A frame with no picture kept the whole margin for stalls. | A sketch gets 50 ms of it while a holder that is heard from has its work. |
| With a limit of 200 ms and `every_ray`, a frame could be black. | Only a frame whose whole limit had passed was refused at the last moment. | So is one whose sketch is overdue, is too slow to end in time, and has taken what the promises allow before a refusal. |
| A sketch that was expected by 144 ms was repeated at 348, with a limit of 500. | Only a sketch of under 30 ms of the fleet's time was doubted early and repeated freely. | That is now 80 ms, and every short frame's sketch is doubted early. |

Two or three clusters ran side by side on eight cores, on a machine whose load varied widely. No frame or refusal was late, and no suggested limit was refused. The counts are too small to prove a gain.

| seeds | build | final frames | with holes | refused |
|---|---|---|---|---|
| 9103, 9104 | before | 648 | 5 | 205 |
| | after | 651 | 2 | 256 |
| 9103, 9105 | before, with a log of turns that itself takes time | 586 | 22 | 442 |
| | after | 579 | 3 | 441 |
| 7201 to 7205 | after | 1,238 | 13 | 1,191 |

**A bug of the fix.** A sketch that ended in those 50 ms was not given to the frames that shared it, for lack of margin. They began to draw alone, and were refused late. They now take it.

**Cost.** Such a frame has 50 ms less for a stall on its way out. More frames of about 200 ms are refused, of which some would have come whole.

**Wrong guess.** Most of the frames had `colour_by`, which suggested cold voxels. But a log of sketches' turns of over 30 ms gave decoding 2% of the holders' processor time, all of the drawing thread 36%, and their event loops 42%. In turns of over 150 ms the loops had 53%, and drawing 20%.

**Still open.** A burst of messages or of other gateways' sketches, after the last moment for a refusal, still makes holes.

**Tests.** `WholeSketch.OneThatIsALittleLateTakesSomeOfTheMarginForTheWayOut`, `WholeSketch.OneWithEveryRayThatHasTakenOverHalfOfItsLimitIsRefusedOnlyIfItIsBehind`, `Sharers.ASketchThatComesInItsOvertimeServesAll`. With holders slowed sixty times, `test_every_client_has_a_picture_in_time` passed 28 of 28 runs, which was wrongly taken for a cure.
In a later run a frame of 4 s was refused, with 14.4 s suggested. Why is not known, so that case stays an expected failure.
