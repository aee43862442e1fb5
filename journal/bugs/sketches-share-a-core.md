# Sketches got a quarter of the processor that their holders had reported

**Found by** a developer, a model, tracing the holes that [the first fixes](sketches-wait-behind-other-work.md) had left. **Partly open.**

**How it showed.** With ten holders slowed 10 to 60 times, beside reads, uploads and reductions, 13 of 323 final frames had holes. Sketches of 3 ms had no answer in 250, and none was handed back.

**Cause.** A log of every turn showed that the forecasts of drawing were right: 78 s, against 77 s drawn. But those turns took 332 s, for the rest of the process had the core.
By a profile, 41% of the holders' time was their event loops'. A holder allowed a quarter on top of its drawing for all that, and each storage thread began another piece every 250 ms, whatever waited.

**Fix.** A holder on one core counts up to as much again as its drawing. No piece of storage work or of a reduction begins beside a sketch, unless it has waited a second.

The rows of a group ran side by side on six cores, with `holder.yields` off, at load averages of 100 to 240. The counts are small, so only the halving means much.

| seeds | build | final frames | with holes | refused | ms by which the latest 3% of sketches missed their forecast |
|---|---|---|---|---|---|
| 9103 | before | 322 | 12 | 214 | 726 |
| | sketches avoid holders that were late (dropped), with the fixes of backlogs | 317 | 19 | 194 | 752 |
| 9103 | before | 323 | 14 | 168 | 666 |
| | overhead up to twice the drawing | 298 | 5 | 200 | 501 |
| | all pieces wait up to 1.5 s, and sketches draw 40 ms longer | 350 | 7 | 143 | 596 |
| 9104, 9105 | before | 534 | 18 | 383 | 478 |
| | pieces wait for sketches | 604 | 18 | 336 | 304 |
| | that, and overhead up to the drawing (kept) | 566 | 8 | 348 | 263 |

**Not taken.** The 40 ms come out of the margin for stalls, so they would trade holes for late frames. They would also end the late refusal of `dlvr simulate --random 1 --seed 1102`,
where a piece of a sketch gets its first try 35 ms before the end, with no hope and so no event.

**Cost.** A holder with one core or less reports as little as half of its speed while it is busy with messages, where it reported four fifths. Its reads, uploads and copies are slower while sketches keep coming.

**Still open.** A piece that has begun, and a burst of messages, still hold a sketch up unforeseen.

**Tests.** `DrawQueueTest.OnlyASketchHoldsUpStorageWork` has the rule. The effect shows only in runs like these.

**Cost to the main job.** An outside checker ran 0.4.0 and `4039189f` in turn, on three seeds, without AVX-512. The worst 5% of frames had 39.6 and 37.1 dB, 38.9 and 42.1, and 43.2 and 41.8. No run had a hole, a refusal or a violation. Waits for the host's cores varied from 3 to 117 s, and were longest in the worst run, so these show neither a cost nor a gain.
