# Rules that made a busy cluster busier

## The problem

At 100 frames a second the median was 25 dB, and with gateways on 100 Mbit/s it was 37. [We blamed the cost of a task](sketches-in-a-crowd.md), and set out to make tasks fewer and cheaper.
That gained little. More was lost in three rules that fed on their own results: second tries, the link's figure, and its price.

## How it was measured

Real nodes ran on eight cores with AVX-512: 150 holders slowed 12 to 120 times, with stragglers and churn, and 32,768 blocks of 16³. The *small crowd* has six gateways and 25 settled frames a second for 20 s.
The *small thin* has four gateways on 100 Mbit/s, and 6.7 frames a second for 30 s. Gateways were restarted for each run, and holders only where a run is marked *cold*.

Each row is **one run**, on seed 7 unless it says otherwise. Compilers ran on the same machine, and sometimes on those cores. Runs of nearly the same program gave medians of 25.7 to 26.9 dB when warm, and 23.0 to 25.8 when cold.
So a step of under 1.5 dB shows nothing. The worst twentieth of so short a run is mostly its first seconds, so the crowd's tables leave out the first four.

## Second tries

A pass of 205 pieces had 258 tasks, of which only 9 had been handed back. The others doubled work that was overdue on a healthy holder. Passes were expected by 0.8 s and took 1.4, so most work was overdue.
Each second try costs an order and a cancel, and that makes more work overdue. The simulator hid this: its forecasts are good, and it doubled 5% of the effort.

| small crowd, after 4 s | worst 5% / median, dB | a pass's pieces; tasks | a sketch's tasks | first picture, p95, ms |
|---|---|---|---|---|
| before | 18.1 / 26.7 | 205; 258 | 14.3 | 489 |
| `no-hedging` | 13.3 / 29.6 | 258; 266 | 10.0 | 545 |
| `patience:3` | 21.1 / 30.2 | 269; 306 | 10.7 | 603 |
| before, again | 18.6 / 26.4 | | | 578 |
| Next after that: patience grows with the price, unless the holder has slowed | 20.4 / 30.6 | 283; 319 | 10.8 | 482 |
| That, and `target:0.2` | 22.0 / 30.7 | 296; 334 | 10.3 | 474 |
| One factor for all, cold | 22.9 / 30.9 | 277; 304 | 10.5 | 520 |

With no second tries at all, 94 passes of 540 were lost to holes. A fixed patience would slow an idle cluster's recovery, and a price is just what says that a second try harms others.
The fifth row grew it by 0.5 for each unit of the price's logarithm, and by 0.15 for sketches. The last has 0.2 for both.

**Fresh seeds gained far less.** They compare `c80aad92` with all of this page. The machine was slower in both runs of the new program, going by the catalog's steady work, which may hide some gain.

| after 4 s | worst 5% / median, dB: old | new | first picture, p95, ms: old | new | the catalog's time, new over old |
|---|---|---|---|---|---|
| seed 21 | 19.1 / 28.1 | 17.9 / 28.2 | 487 | 685 | 1.23 |
| seed 22, cold | 21.4 / 28.8 | 20.6 / 30.7 | 363 | 527 | 1.13 |

So the median gains 0 to 4 dB, and the worst frames are not shown to gain. First pictures came later in both, to save two tasks a sketch. So sketches have their old patience again. **That last step was not timed.**

`target` stays at 0.3. With 0.2 the simulator gains 0.5 dB of headline at 40 frames a second, and loses 1.1 of median.

### The other rules for retries

Each was taken out alone, in the simulator, with one seed. The cells are headline / median in dB. True blocks are of 256³ on disks of 150 MB/s.

| without | 10 frames/s | 40 frames/s | true blocks | scripted tests that fail |
|---|---|---|---|---|
| nothing | 44.6 / 48 | 30.4 / 36.7 | 43.1 / 46.7 | |
| Early level 3 for troubled pieces | 44.4 / 48 | 30.4 / 36.7 | 42.7 / 46.7 | 1 |
| Sending level-3 backups to two groups | 44.7 / 48 | 30.1 / 36.8 | 42.2 / 46.7 | none |
| Twice the patience before a pass's tail | 44.6 / 48 | 30.3 / 36.7 | 42.4 / 46.7 | none |
| A backup at once for risky work | 44.6 / 48 | 30.5 / 36.7 | 42.6 / 46.7 | none |
| A second try of all that is out near the end | 44.7 / 48 | 30.3 / 36.6 | 42.2 / 46.6 | none |
| The budget for second tries | 44.7 / 48 | 30.4 / 36.7 | 41.1 / 46.6 | none |
| Leaving a sketch with a holder that is nearly through | 44.4 / 48 | 30.4 / 36.7 | not run | 1 |
| Any second try of overdue detail | 44.2 / 48 | 30.1 / 36.8 | 42.4 / 46.6 | 4 |
| Avoiding a holder whose sketch is overdue | 44.6 / 48 | 30.1 / 36.7 | not run | none |

**None was removed, so the goal of one rule is missed.** No removal gained, and each lost 0.4 to 2 dB with true blocks, which may be chance. The simulator cannot clear them: most were added for holders that lose their cores for a moment, which it lacks.
It also saw almost nothing of the gain above. Real runs would have to resolve half a decibel.

## A narrow link

A gateway on 100 Mbit/s used a fifth of it, for four reasons.

- **It believed in a third of its link.** A burst that queued lowered the figure to what that burst had carried, for minutes. Nearly every pass queues there, and the least of many bursts is small. The figure is now the best recent burst.
- **Bytes were learnt for each grid and level apart.** Fog was forecast at ten times its bytes wherever it had not been tried. Untried rates now follow the tried ones.
- **The price remembered a backlog that had gone.** One pass of a second raised its logarithm to 17, and frames then got almost nothing for three seconds from an idle link. It now moves six times more slowly.
- **Small pieces cost more than their rays.** Once the link was really used, passes of a thousand pieces took two to four times their forecast, and were lost. A piece now counts a rim of eight rays.

| | simulated: headline / median | small thin: headline / median | refused | first picture; drag, p95, ms |
|---|---|---|---|---|
| before | 30.0 / 42.8 | 20.7 / 37.0, cold | 0 | 601; 400 |
| The best burst, and a first way of sharing rates | 36.8 / 45.5 | 21.9 / 39.1, cold | 0 | 412; 264 |
| The slower price | 37.8 / 45.6 | 18.5 / 42.4 | 1% | 720; 361 |
| The same, with rates that follow | not run | 11.4 / 42.4 | 2% | 781; 363 |
| **And the rim, and repeated probes** | not run | 17.2 / 42.0 | 0.5% | 612; 245 |
| Seed 21: before | | 18.3 / 38.3, cold | 1% | 981; 321 |
| Seed 21: all of them | | 23.3 / 42.9 | 0 | 534; 225 |

So the median gained about 5 dB, of which warm holders may explain 1 or 2. The headline is ten frames, and one refusal moves it by 3 dB, so it shows no gain yet.

**A fuller link brought refusals,** which count as 0 dB. Those that we traced were each a stream's first request. Its link had been probed while the client was opening forty streams, and seemed to have 5 Mbit/s.
A second probe at the request used to mend that. But pings are echoed, so on a full link it fails too. A probe that ends so is now repeated in quiet moments.

**Pacing.** A sketch's answer cannot pass the same holder's earlier ones once they are in the socket. So we ordered later the pieces whose answers would queue for over 0.1 s, or sooner if the link would run dry.
It was committed and reverted. It shows no clear gain here, and could leave slow pieces less time on wide links, which was not measured. A real network, which drops packets in a burst, may judge otherwise.

| four pairs of runs | without | with |
|---|---|---|
| median, dB | 41.7, 40.6, 42.0, 42.9 | 42.1, 40.2, 41.9, 42.3 |
| first picture, p95, ms | 823, 908, 612, 534 | 709, 933, 539, 510 |
| drag, p95, ms | 353, 257, 245, 225 | 230, 221, 260, 233 |

Leaving less room for later frames gained 0.1 dB of headline in the simulator, and a flatter price 0.8 more. On real nodes, with less room and a lower surge, four runs had medians of 40.2 to 41.5 dB, against 41.7 to 42.4. Neither was kept.

## What a task costs

A profile of the small crowd before these changes, in shares of the holders' time:

| | % |
|---|---|
| Rays and packing | 28 |
| Finding each stripe's boxes | 9 |
| Reading, decoding and setting up | 14 |
| Clocks, sleeps and the rest of the drawing threads | 11 |
| The event loop: writing, of which heartbeats are a part | 11 |
| The event loop: reading, queueing, answering and waking | 27 |

No function of the loop has 2%. A message takes ten times as long as in a warm process, and the time is wherever a page is first touched. So only fewer wake-ups help much.

| change | result |
|---|---|
| Touching less for each order and answer (`65239c75`), and fewer second tries, together | The loop's share was 31 to 45% in four runs before, and 28 to 33% in six after. The first was not timed alone; the functions that it spares had about 4%. |
| Small results wait up to 80 ms for the loop's next wake-up (committed and reverted) | The loop's share was 28.8% before and 28.7% after. |
| Huge pages for the heap | 24.7 dB against 23.0 and 24.1, cold. Not kept. |
| Planning with tasks 1.8 times as dear | 28.2 against 30.6, beside twice as many compilers. Not kept. |
| Gateways have two network threads that nap for 4 ms, not four for 2 ms | 1.9 cores with 404 tasks a pass, against 2.1 with 304. One warm run, of 33.8 dB. Not kept, since fewer threads slow a large fleet's handshakes. The nap alone is worth a try. |

### Larger tasks

Eight neighbouring regions can have the same holders, and then be one task. That needs no new format. It was built for the simulator (committed and reverted).

| simulated | headline / median, dB | a pass's pieces | holders busy |
|---|---|---|---|
| 100 frames a second | 22.2 / 27.4 | 117 | 93% |
| Messages cost nothing | 24.8 / 31.0 | 191 | 96% |
| Eight regions of level 1 together | 15.3 / 19.7 | 42 | 51% |
| And those of level 2 | 16.3 / 20.4 | 24 | 61% |
| And six times the copies | 15.6 / 22.4 | 25 | 82% |
| 40 frames a second | 29.6 / 37.4 | 311 | 97% |
| Levels 1 and 2 together | 17.1 / 23.0 | 61 | 39% |

Most views look at the middle of the volume, which then lies on two dozen holders. More copies do not cure it, since each holder that shares a large piece decodes all of it.
The simulator never keeps such regions decoded, as real holders do, so it overstates that. It was not tried on real nodes.

## The goals, against the roofline

No run here was of the whole fleet, so none of its goals is shown to be met.

| goal | here | what stands in the way |
|---|---|---|
| 38 dB at 100 frames a second | 28 to 31 | A frame has 195 ms of holders' time, or 58 million of effort in the simulator. There 37.4 dB took passes of 69 million, besides sketches. So even free tasks would miss it, and the rays must get cheaper. |
| 46 dB at 40 frames a second | not run | A frame has 146 million, and 45.6 dB took passes of 139 million. That leaves nothing for sketches and tasks. |
| 60% of holders' time on rays and packing | 31 to 39%, from 28 to 30 | A task wakes a cold process at least three times, and regions fix the number of tasks. With few rays, each block is also drawn as a box of its own. |
| 46 dB on 100 Mbit/s | 42 to 43 | Passes take over half of what the link is trusted with. An overview of thin shells needs every ray, which is 9 MB or 0.9 s, so of two that meet one is poor. |
| 120 ms of a gateway for a frame | not run in the main job | Over half of a gateway's time goes on messages, and their number has not changed. |
| First pictures in 250 ms in a crowd | 370 to 680 | A sketch takes about 200 ms on average. It waits for the last of ten holders, each of which first ends a turn of 50 ms. |
| No step over 10 ms at 3,000 holders | not built | Planning is still on the loop. With 3,000 stand-ins the longest step was 62 ms, and second tries took four times as much of the loop as planning. |

## Wrong guesses

- That the cost of a message was the limit. Free messages gain 3.6 dB in the simulator, and on one seed, not sending the useless ones gained as much on real nodes.
- That the first way of sharing rates worked. It taught other grids a twentieth of each surprise. But the surprise ends as soon as its own grid has learnt, and the others were then confirmed in their error.
- That only the gateway's own traffic spoilt streams' probes. Repeating just those left 0.5 to 2.5% refused.
