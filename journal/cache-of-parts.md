# A cache of parts

## The problem

With blocks of 256³, a close view lies in a few blocks, and three holders draw each while the rest idle. On 48 slow holders the worst 5% of frames had about 21 dB.
[Ranking parts](drawing-any-box.md) lets the important eighth of a block stay fine, but brings in no more holders. So each part is also kept elsewhere, with fewer bits, in at most a fifth more disk.
[The manual](../docs/internals/caches.md#parts) describes the result.

## What is placed

The target has 3.9 million blocks, and so 31 million parts. These figures are worked out for two copies, and not measured.

| unit | entries in each gateway | files on each of 600 holders | verdict |
|---|---|---|---|
| Each part, announced as regions are | 63 million, 500 MB | 105,000 | Too many. The director would also queue 262,144 orders for a timestep. |
| Each part, with its holders computed by a hash | none | 105,000 | No. Speeds differ tenfold and drift, so the hash cannot follow them, and a gateway could not tell a missing copy from one that is yet to be made. |
| The same octant of 2³ neighbouring blocks | 8 million | 13,000 | A view of those blocks would have only eight sets of holders. |
| The same octant of up to 32 distant blocks (chosen) | 2 million, 16 MB | 3,300 | It spreads a close view as single parts would. |

So a part's bundle is computed, and a bundle's holders are announced. A bundle is a region whose finest level is 0, which gave it placement by speed, repair, moves, deletion and the loader's wait with almost no new code.
A holder still keeps an index entry for each part, some 20 MB at that size.

## How many bits

No number suits every field, and the limit is in bytes. So the builder tries 6 bits, and steps down or up until the bundle fits its share of what its blocks take.
A number for each timestep would have been simpler for the planner, but needs a sample and a record, and guarantees nothing. A number for each part would leave constant blocks without parts, since their index alone is over their share.

Two copies were chosen over three because they get about two more bits, and the block's own three holders can draw the part as well. **Three copies were not measured.**

| field, in blocks of 128³ unless stated | bits | added to the blocks' bytes |
|---|---|---|
| the supernova, 1024³ in blocks of 256³ | 6 | 14.5% |
| the supernova, 384³ | not noted | 15.5% |
| five made-up fields with noise: signed, narrow, huge, subnormal, with holes | 4 to 9 | 11 to 19% |
| whole numbers up to 200 | none fit | 0.1% |

Parts are stored with their low bits cleared, and are rounded when they are drawn. The block's holder cuts them, so only the small form crosses a link.

## What it gains

The workload has 16 users and 4 frames a second, four in ten of them close or through a long lens. There are 48 holders, slowed 4 to 40 times, with two stragglers, and one timestep of 1024³ in blocks of 256³.
The cluster had eight cores of an AMD EPYC without AVX-512. **The host's other cores were overloaded, and each row is one run of one seed.** No run broke a promise.

These four ran in turn on one loaded cluster, at about `89be1417`.

| cache | ranking | borrowing | headline, dB | median | frames under 30 dB |
|---|---|---|---|---|---|
| none | parts have their own scores | off | 24.4 | 46.2 | 5.8% |
| parts | parts have their own scores | off | 31.5 | 48 | 1.2% |
| parts | the rival: parts keep their block's score and level | off | 32.5 | 48 | 0.4% |
| parts | parts have their own scores | on | **37.2** | 48 | none |

The cache gains about 7 dB by itself. In the first row it was deleted while the run began, which may have cost that row a little.
The rival (a patch to the same effect as `30f55554`) is no worse here, within the noise. The simulator prefers parts' own scores by 1.2 dB over four seeds, so they stay, but a real cluster has not confirmed that.

Other runs show how much the host matters.

| program | borrowing | headline / median | circumstances |
|---|---|---|---|
| `584e9023` | on | 19.3 / 44.6 | Just after loading, with regions still being made |
| `584e9023` | off | 29.2 / 46.1, and 19.4 / 43.1 | The host's load average was about 110. |
| `cc41b3dc` | on | 24.9 / 48 | Just after loading. The six worst frames came in the last 18 s, at about the time when a test suite began on the host. |
| `cc41b3dc` | off | 20.3 / 44.1 | The host's load average was about 180. |

**The goal of 40 dB is not met.** Without borrowing, three of the twelve worst frames of the second row above lost parts that came late, and they were the worst three.
The other nine were planned that poor, mostly wide views with many parts at level 1, while the holders used under half of their processors. That points at the prices, which follow the busiest holders.

## Does borrowing still earn its place?

It stays. We had expected parts to replace it for large blocks, but the best run above has it on. Blocks under 128³ have no parts, and views with `colour_by` borrow their colours, so only the planner's half could have gone.
With blocks of 32³ on 72 holders and 98 frames, it gave 42.8 and 42.0 dB, against 43.3 and 38.0 without. That is too thin to delete it by, or to prove it. The run that would decide is 600 holders with small blocks, on a quiet host.

## What went wrong

- **Passes were given up when nearly done.** Parts make many small tasks, so eight rejections came easily. One pass was dropped with 36 of its 45 pieces drawn, and its frame ended as the sketch, at 14 dB. A pass that is half done now goes on, unless its last resorts fail too.
- **The loader stopped waiting too soon.** The parts were made 36 and 46 s after the last block, and the regions, which share the links, after 51 and 70 s. The wait was 60 s, and is now 120.
- **Moves broke the limit.** A copy that is being moved is on two disks. While measured speeds wobbled, small datasets had 69 copies for 56, and 23% more bytes. Now one copy in twenty may be on the move.

## Not done

Refined datasets have no bundles, though bundles go by leaf ids and would suit them. Nothing was run with cold disks or on more than 48 holders.
The planner learns that fewer bits buy more holders only by trying a plan and finding it late, so a plan that just fits with every bit stays on three holders.

## In turn against 0.5.0

The whole workload of close views ran on a machine of its own, straight after loading, without AVX-512. `459b65a5` has fewer bits, half-words, parts and their cache. No promise was broken.

| seed | build | headline / median, dB | frames under 30 dB | first picture, ms (p95) | seconds that the cores waited for their host |
|---|---|---|---|---|---|
| 20521 | `1649f911` | 20.9 / 35.6 | 26.7% | 145 | 1 |
| | `459b65a5` | 27.7 / 48 | 1.7% | 117 | 1 |
| 20522 | `1649f911` | 20.7 / 35.3 | 26.2% | 112 | 1 |
| | `459b65a5` | 25.8 / 46.3 | 4.2% | 131 | 429 |
| 20523 | `1649f911` | 21.1 / 39.8 | 15.4% | 115 | 163 |
| | `459b65a5` | 35.5 / 48 | none | 93 | 1 |

The median meets its goal of 47 dB in two runs, and the headline misses 40 in all three. A few very poor frames decided it, and the next section says why.

## Why the cache was not enough

The cache was whole when the first frame was asked for, in two loads of two. We had suspected it, and views with more bits than it has, but neither mattered. The holders' timing lines showed three causes.

**The parts' holders were hardly asked.** A block was split only if its own work would take its three holders over a fifth of the time. Most central blocks take less, so every view of the supernova queued at the same few holders.
A block waited there for a second, was handed back whole, and went to the two others, which were as busy. The price follows the busiest holders, so it rose to e¹⁵, and frames were planned for 28 dB on a fleet that was half idle.
Now the wait counts too, for a piece that has cached parts. They take about 30% of the effort that is ordered.

**One forecast spoilt the next.** A view that seemed to need doubles took an eighth of its forecast. Its user's next turn inherited that factor, needed no doubles, and took six times its forecast. It had 17.0 dB in both runs of that seed.
A turned view now inherits only a factor above 1. Too high a forecast costs a few rays, and too low a one costs the main block.

**Keeping bricks decoded stalled holders.** It took 21 to 44 of the holders' 120 to 157 core-seconds, far more than decoding alone can explain, and saved about 6 of decoding. It ran only while a holder was idle, but one step took up to 0.4 s of processor time, which is 2 s on that holder.
Rounded bricks of 2 MB or more are no longer kept, except for sketches. That leaves 8 to 14 core-seconds of it, and the largest holder has 710 to 840 MB in place of 850 to 1,300.

Each row is one run of the whole workload, with two timesteps, on eight cores of an AMD EPYC with AVX-512. The first came straight after loading, and the others restarted that cluster, so all have the same holders' speeds.
Other work kept the host's other cores busy, by amounts that varied. No promise was broken.

| seed | change | headline, dB | frames under 40 and 45 dB, of 240 |
|---|---|---|---|
| 31002 | none (`c80aad92`) | 31.8 | 19, 55 |
| | the wait counts, and no low factor is inherited | 39.9 | 5, 24 |
| | that, and no half-words are kept | 40.6 | 4, 23 |
| | that, with a third of the grain and of an order's cost | 41.2 | 4, 10 |
| 31003 | the first two cures and the [narrower rule for doubles](other-fields.md), on a very busy host | 33.6 | 12, 34 |
| | that with `surge:200`, on a calmer host | 45.5 | 0, 3 |
| | all three cures | **44.8** | 1, 3 |
| 31004 | all three, with `--memory` of 500 MB and 1 GB | **45.4** | 0, 2 |
| 31005 | all three | **44.6** | 0, 5 |
| | with `surge:200` | 45.0 | 0, 5 |
| | without borrowing | 43.6 | 0, 8 |

Every median was 48 dB. In the run of 33.6 dB, the worst frame lost its pieces on stalled holders, which is how we found the third cause. **So the host's load moves the headline by more than the third cure does**, and that cure's own gain is within the noise.
The first two were not run apart on a real cluster. The simulator, which now has the cache, gives these means of four seeds:

| in the simulator | headline, dB | messages a frame |
|---|---|---|
| no cache | 37.5 | 79 |
| the cache | 38.6 | 84 |
| pieces of at most 8% of the time, not 20% | 39.0 | 96 |
| split if it would end after 0.5 s; 0.25 s (about the rule that we took); 0.1 s | 39.8; 39.6; 39.6 | 102; 119; 139 |
| 0.25 s, with the smaller grain | 39.6 | 144 |
| that, with `surge:100` | 40.5 | 145 |

It loses next to no pieces, so it shows 1 dB of a gain that was 8. The smaller grain and the lower surge were not taken: each gained about half a decibel here, and both were set for crowds, which we did not run.

Two more results came of these runs. Holders with `--memory 500MB` peaked at 163 MB, and those with 1 GB at 403.
And a pass was given up because the twins and retries of four open pieces counted as eight last resorts. That now takes a quarter of its pieces to be open.

## In turn against 0.5.0

Each run had a quiet machine to itself, without AVX-512, and began straight after loading. No frame was late or refused. Two seeds of three reach 40 dB. We did not get the frames of the third, so why it has 37 is not known.

| seeds 30731 to 30733 | headline, dB | median | frames under 30 dB, % | first picture, p95, ms | seconds that the cores waited for their host | the whole run with its loading, s |
|---|---|---|---|---|---|---|
| `1649f911` | 20.5, 24.1, 21.7 | 41.4, 47.6, 39.4 | 17.5, 5.8, 12.5 | 135, 100, 108 | 3, 1, 1 | 264, 201, 207 |
| `459b65a5`, on seeds 20521 to 20523 | 27.7, 25.8, 35.5 | 48, 46.3, 48 | | 117, 131, 93 | 1, 429, 1 | |
| `e13cbe9b` | 37.0, 43.7, 42.1 | 48, 48, 48 | none | 108, 110, 91 | 1, 1, 1 | 307, 278, 287 |

The runs take 40 to 80 s longer, probably since the slowed holders build their cache before the loader returns.

## Borrowing, once more

With those cures, 0.5 to 1% of the tasks borrow, and switching it off cost 1.0 dB in one pair, which is about the noise. **For large blocks it no longer earns its lines.**
It stays for small blocks and refined meshes, which have no cache of parts, and where its only clear measurement is a gain of [2 dB on 600 holders](borrowing.md#on-600-holders). That run should be repeated before the planner's half, about 500 lines, is deleted.
