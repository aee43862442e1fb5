# On slow, busy holders one frame in six had holes, with no fault

**Found by** a model testing mixed load: ten holders slowed 10 to 60 times, limits from 100 ms, and 60% figures. **Partly open.**

**How it showed.** 52 of 293 final frames had holes, and some with a limit of 8 s had no block at all. A gateway's first frame of translucent surfaces with `every_ray` had holes on an idle cluster.

| cause, by the holders' logs | fix |
|---|---|
| A short frame's second pass sent hundreds of tasks beside its sketch. A slow holder spent the sketch's time on their messages. | With under 1.5 s, a frame orders nothing else until it has a picture. It drops a pass that is widely handed back, and does not retry it piece by piece. |
| Later passes' backups were as urgent as sketches, and mostly due sooner. | They are ordered as `pressing`, which passes all but sketches. |
| A sketch of a few milliseconds waited 150 ms or more on one holder. Its second try was over the budget of a fifth of itself, or was not sent as it could not be *counted* on. | Small sketches are repeated freely, and others up to half. Any try that may be in time is sent. Other sketches avoid that holder until it reports again. |
| A sketch with little time to spare had more rays than it needed, and no twin on a busy fleet. | With under 0.5 s to spare it has the fewest rays, and a small one goes to two groups. |
| A heavy sketch with a long limit waited behind others' detail until its last 0.85 s. | It becomes urgent while four times its own work is left, up to 5 s. |
| Second tries shun the groups that are late. A sketch that was late in all was repeated in the last one alone, or not at all. | A sketch that is late in three groups shuns none. |
| Translucent surfaces were forecast as if rays ended on them, and a new style began with the rates of all, mostly plain volumes. | The forecast allows for that. Each kind of figure has its own rates, which begin at 1.5. |
| A frame of 100 ms with no sketch after 140 ms drew on for 30 more. | It is refused at the last moment for that. |

**Wrong guess.** That forecasts of effort were the main cause. Most sketches with holes had taken 0.5 to 1.5 times theirs.

Each row is one run of the same seed, on six cores of a machine whose load average was 100 to 240, with `holder.yields` off. So small differences mean nothing.

| build | final frames | with holes | refused for time |
|---|---|---|---|
| 0.4.0 | 293 | 52 | 181 |
| all but the rule on groups | 346 | 23 | 143 |
| all of these | 343 | 15 | 165 |

**Cost.** Short frames on a loaded fleet fall back to a coarser sketch. Each row is one simulated run, with no frame refused or holed before or after.

| holders, limit | worst 5%, before and after | median | share of second tries |
|---|---|---|---|
| 600, 2 s | 47.3, 47.4 dB | 48, 48 dB | 3%, 3% |
| 100, 500 ms | 14.6, 16.0 dB | 46.8, 47.7 dB | 19%, 10% |
| 12, 300 ms | 16.0, 11.1 dB | 42.4, 42.8 dB | 14%, 10% |

**Still open.** A sketch with `every_ray` is spread over all holders, and needs each of them. One that is kept from its core, or busy with uploads, says so only after the last moment for a refusal.
Gateways also admit sketches at the same moment, unseen by each other. `KnownIssues.ASketchThatSlowsDownAfterAdmissionLeavesHolesWithNoFault` shows the kind.

**Tests.** `WholeSketch`, `FirstForecasts`. The case of a stalled group, once an expected failure, passes as `Endings.AStalledGroupLeavesNoHolesInAFrameOfAFewRoundTrips`.

**Cost on real processes.** The main job, 600 slowed holders on a 32-core machine without AVX-512, in turn with 0.4.0 on three seeds. The build, `5670ea1f`, also had the other fixes of pixels and events.
No run had a violation or a refusal. The host was shared, and the two largest differences go with the longer waits for its processors, so these runs show neither a gain nor a cost.

| seed | worst 5%, dB: 0.4.0 | fixed | first picture, ms: 0.4.0 | fixed | seconds waited for processors: 0.4.0 | fixed |
|---|---|---|---|---|---|---|
| 48817 | 37.6 | 43.0 | 264 | 205 | 20 | 8 |
| 48818 | 43.4 | 37.1 | 242 | 252 | 8 | 76 |
| 48819 | 34.8 | 34.5 | 260 | 245 | 49 | 15 |
