# True size, with fewer bits and a cache of parts

## The question

[Fewer bits](fewer-bits.md), [the cache of parts](cache-of-parts.md), the new packs and [passing blocks on](passing-blocks-on.md) were all chosen on scale models.
At true size [the last release](where-the-time-goes.md) had a headline of 17.3 dB and a median of 40.5, on 480 holders, and 3 of 1,016 answers were late.

With 600 holders of one core, 8192³ voxels in cold blocks of 256³, disks of 150 MiB/s, six sites, stragglers and churn: does the new code meet these goals, and if not, where do the worst 5% of frames lose their quality?

| | goal |
|---|---|
| 40 users: the headline, on three fresh seeds | 40 dB |
| The first picture, p95 | 300 ms |
| Four times the load | 33 dB |
| A site lost at that load, with its repair running | 30 dB |
| Late frames | none |

One machine cannot say. It cannot hold 8192³ on cold disks, and its holders share 32 cores, so it cannot send a gateway the bursts of 600.

## The answer

**Every goal is missed. The typical frame is far better than the release's, but late and refused frames spoil each headline, and a lost site's repair spoils it wholly.**
No frame had a missing block or a wrong pixel, of 31,000 that were checked at one pixel each.

**This is 480 holders, not 600,** since we could get no more than 500 machines. The volume and the load are the full ones, so each holder had a quarter more than at the target.
The program is `576a8541`. These are all the runs, in their order. *Apart from time* is the headline of the frames that came in time.

| run | seed | requests | headline, dB | apart from time | median | first picture, ms: p50 / p95 | late answers | refused; of those, by a second gateway |
|---|---|---|---|---|---|---|---|---|
| 40 users | 57101 | 1,023 | **26.9** | 34.4 | 45.3 | 244 / 436 | 5 | 6; 4 |
| 40 users | 57102 | 1,269 | **19.1** | 32.7 | 45.1 | 285 / 619 | 6 | 12; 7 |
| 40 users | 57103 | 1,045 | **28.3** | 36.0 | 45.6 | 233 / 427 | 1 | 5; 5 |
| four times the load | 57104 | 4,517 | **24.5** | 28.9 | 38.0 | 348 / 620 | 6 | 13; 10 |
| 40 users | 57105 | 1,184 | **26.6** | 35.4 | 45.4 | 229 / 393 | 15 | 6; 6 |
| that, with `gateway.link_mbit = 500` | 57105 | 1,184 | 24.4 | 31.4 | 44.8 | 275 / 559 | 4 | 6; 4 |
| four times the load, with the same setting | 57104 | 4,517 | 11.0 | 25.7 | 37.1 | 363 / 754 | 11 | 62; 22 |
| four times the load for 100 s, and a site lost after about 18 | 57106 | 7,726 | **0** | 24.0 | 35.8 | 475 / 1,046 | 69 | 259; 43 |
| … its first 18 s | | 1,424 | 3.5 | 25.7 | 38.5 | 425 / 915 | 7 | 24 |
| … from then until the repair got going, at about 45 s | | 2,181 | 13.1 | 24.7 | 36.6 | 380 / 702 | 1 | 24 |
| … during the repair | | 4,121 | **0** | 23.6 | 34.4 | 554 / 1,216 | 47 | 211 |
| `1649f911`, 40 users, [earlier](where-the-time-goes.md) | 5101 | 1,016 | 17.3 | | 40.5 | 556 / | 3 | 10; 4 |
| `1649f911`, four times the load | 5102 | 4,775 | 18.1 | | 31.1 | 737 / | 0 | 16 |

A late answer is a frame or refusal that came late, or never. The three parts of the last run count only the requests that ended late, and not those that another gateway ended.
That run lost five more requests with the site's gateway, and one stream had no picture in a request's time.

A late or refused frame counts as 0 dB, so each costs an ordinary run's headline 1.2 dB. A user whose gateway falls silent asks a second one, with the little time that is left, and is mostly refused there.
`dlvr bench` counts that refusal as the ending, though the first gateway's frame may still come in time. So those are slow sends too, and we do not know how many of them were late.

The two releases ran on different days and machines, and not in turn. The run cannot say what bits, parts or packs gain by themselves.

## Why frames were late

Most late frames had left their gateway in time, and then took 0.3 to 1.5 s to arrive, where the median is about 30 ms. Nearly all came in bursts of a few seconds at one gateway.

**The gateways' hosts took their cores.** They took 1 to 3 of the 8 for most of the time, and 5 of one gateway's for minutes. The network is a tunnel that needs those cores, so round trips to users then rose from 3 ms to between 100 and 800.
These are the settled frames of the first six runs.

| cores taken as the frame left | frames | the send, ms: median / p99 | late or refused |
|---|---|---|---|
| under 1 | 2,031 | 18 / 143 | 0.15% |
| 1 to 2 | 1,580 | 28 / 227 | 0.25% |
| 2 to 3 | 1,111 | 46 / 328 | 0.6% |
| 3 to 4 | 534 | 52 / 346 | 2.6% |
| over 4 | 136 | 81 / 676 | 12% |

**But dlvr made it worse: over TLS, it wrote one record of 16 kB in each turn of the gateway's loop.** A PNG of 1 MB needed 64 turns, and the deadline allows for four.
In the worst burst of the last run, some sends took over a second on connections with a round trip of 15 to 30 ms and windows of over 1 MB. `ss` showed 16,406 bytes in flight on them, which is one record.
A failed-over crowd had just arrived from another gateway, and the loop's timer was running up to 85 ms late. The table has the sends of all runs, by how late that timer ran.

| the loop's lag, ms | frames | the send, ms: median / p99, for PNGs under 0.7 MB | over 1.2 MB | late |
|---|---|---|---|---|
| under 2 | 861 | 19 / 108 | 35 / 332 | 1 |
| 2 to 5 | 7,363 | 23 / 178 | 43 / 337 | 9 |
| 5 to 10 | 2,490 | 44 / 273 | 83 / 598 | 9 |
| over 10 | 746 | 78 / 1,151 | 126 / 1,018 | 32 |

A cluster on one machine listens on loopback without TLS, which is why its benchmarks never showed this. Now 64 kB are encrypted together and written at once, as many as without TLS. `maybe_tls_test.cpp` counts the writes.
We timed 1 MB through a real socket on one machine, with a loop that sleeps in each turn:

| a turn, ms | 2 | 10 | 20 |
|---|---|---|---|
| before, ms | 140 | 649 | 1,283 |
| after | 33 | 166 | 311 |

**The mend was made after the machines had gone, so we do not know how many late frames it saves.** It cannot save all. Lag and stolen cores come together, so the tables do not part them.
A slow tunnel remains slow, 16 turns are still more than four, and BBR's probe of the round trip [still holds a send](six-hundred-holders.md#what-bounds-them) for 200 ms.

**A wrong guess.** Passes of thin shells bring a gateway 30 to 55 MB, so we first blamed those bursts, and halved `gateway.link_mbit`. Both runs with it were worse, though their hosts also took more.
Where hosts took under two cores, the median send was 20 ms with under 25 MB/s coming in, and 24 ms with over 75. We also gave one gateway a new machine after the third run, and its new host at times took nearly as much.

**First gateways' refusals** are not explained, because the timing lines lack their cause. In the last run 216 came from a first gateway, mostly from the one that had taken over two others' users, and whose host took 3 cores.
A few streams had most of them, while their neighbours were served. That points at the estimate of a stream's link, made at a bad moment.

## Where the worst frames lose their quality

The rest is about frames that came in time. At ordinary load, these are the worst 30 of each of the four runs with the default settings.

| | of 120 |
|---|---|
| thin shells, which are a quarter of all views | 106 |
| shown as planned | 100 |
| with coarser backups | 10 |
| only the sketch | 10 |

So the cause has moved. In the release, 92% of the poor frames had lost some or all of their passes. Now 97 to 99% of all frames are shown as planned, and the worst are *planned* to have 35 to 36 dB.
They have every ray, but half to two thirds of their blocks are at level 2 or 3.

| views, at ordinary load | mean, dB | the shown pass: core-seconds | MB to the gateway | blocks at levels 0 and 1 |
|---|---|---|---|---|
| fog | 45 | 2.6 | 2 | none |
| layers | 46 | 3.8 | 7 | 2% |
| opaque | 47 | 5.0 | 11 | 43% |
| shells | 40 | 19 | 28 | 70% |
| those among the worst that were shown as planned | 36 | 10 to 17 | 18 to 32 | 30 to 50% |

**The holders' processors bind, and disks no longer do.** A frame's share of this fleet is 19 core-seconds. Shells take that on average, and get 40 dB for it, so a headline of 40 needs the dearer half of them to get much more.
The fleet is 48 to 56% busy, so that work exists. But a pass has 1.5 s, and ends with its last holder: in the third run's worst passes, holders compute for 26% of the time, and have finished for 45%.
The other views have 45 to 47 dB, but use only 37% of the passes' work, so half of theirs would give shells under a third more.

| for each settled frame, at ordinary load | `1649f911` | now, in four runs |
|---|---|---|
| the shown pass: rays; decoding; reading, in core-seconds | 2.2; 1.5; 1.9 | 4.3 to 4.4; 1.9 to 2.3; 1.0 to 1.3 |
| sketches | 3.6 | 1.8 to 2.1 |
| passes that were lost | 2.0 | 0.03 to 0.4 |
| tasks of shown passes that were handed back | 10% | 1.2 to 1.4% |
| MB read | 2,170 | 880 to 1,060 |
| disks busy | 18% | 4% |

**At four times the load,** a frame's share is 4.7 core-seconds, and the fleet is 69% busy. Sketches take 1.1 of the 3.2 that tasks use. Of the worst 119 frames, 117 are shells, and 98 were shown as planned.
They got 4 core-seconds, which buy levels 2 and 3 and 29 dB. All shells had 32.5 dB for 6 core-seconds, so 33 dB for the worst is beyond this fleet at today's cost of a ray.

**The first picture** is bound by the sketch's drawing. Its mean is 240 to 310 ms: 22 to 27 to rank and plan, 170 to 190 at the holders, 11 to 22 to compose, and 35 to 68 to send 0.7 MB.
In the slowest tenth, the holders take 270 to 320 ms. In the third run, the last of a sketch's 20 holders was waiting for other orders in 37% of frames, for links or the gateway's loop in 30%, and had more work in 26%.

**The lost site** cost little by itself. The median fell by 2 dB, and in the next 27 s one request was late and 24 were refused. Its repair cost far more. It made about 55 copies a second, of 16,800, so it would have taken five minutes.

| on the 400 holders that were left | before the repair | during it |
|---|---|---|
| busy, as a share of their slowed cores | 76% | 88% |
| the share of that which frames' tasks had | 92% | 63% |
| their machines' kernels, with the tunnels | 7% | 21% |
| taken by their hosts | 6% | 14% |

Frames lost over a quarter of their processor time. Of the frames during the repair, 13% lost their passes, against 1.3% in the run without a loss, and 86 of the worst 96 were such frames: shells as sketches, at 24 dB.
Repair keeps a tenth of a core beside frames, but these holders have only 0.1 to 1. The late frames of those seconds came as the hosts took 4 to 5 cores of one gateway, and its users moved to the next, which had already taken in the lost site's.

## Loading, and the caches

| | `1649f911` | now |
|---|---|---|
| half of the loaders had finished; the last had, s | 436; 697 | 554; 747 |
| the limit: the processor time that was used, spread evenly | 294 | 312 |
| a loader's processor time; its holder's, s | 168; 35 | 143; 73 |
| TB of blocks, with all copies | 2.2 | 2.7 |
| with regions and parts | | 3.7, and at most 10.2 GB on a holder |
| the regions were made, s after the last block | over 310 | 99% after 160 |
| the parts | | 94% after 340, and all after 810 |

Passing blocks on spares the source's link, but here every holder was a source too, so it gained nothing. Holders now check what they take, which doubles their time. In the rehearsal, the holder that is slowed nine times was busy from start to end.

The parts' tail is a fault that we did not mend. The last 1,000 copies came at one or two a second. While regions and parts were built, 1,413 requests timed out, and all had gone to three holders, of which at least two are among the fastest.
A builder asks the fastest holder of each block first, and nothing limits how many do so at once. We did not trace what held the tail itself. The first two runs began with 96 and 97% of the parts, and the others with all.

## Method

It is [that of the release's run](where-the-time-goes.md#method), with these differences. [The manual](../docs/separate-machines.md) has the steps.

| | |
|---|---|
| machines | Virtual, on AMD EPYC with AVX-512. Hosts took 5 to 6% of the holders' time. |
| cold disks | A holder's cache of 25 MB is 0.3% of its data. Disks delivered 1.2 times the bytes that tasks asked for, so the page cache hid nothing. A holder's memory peaked at 0.5 GB at the median, and 1.5 at most. |
| repair | `policy.repair_grace_s` was 20 and not 600, so that it would begin within a run. The lost site had a gateway and a member of the catalog, and was cut off silently. |
| gateways | They were started before the round trips were set, and underrated those in the first run, by up to three fifths. They were restarted before the fourth, sixth and eighth runs, and had no traffic until those began. |
| users | From the fifth run on, their machines were still checking earlier runs, at idle priority. Their clocks stalled for about 100 ms five times in all runs. The sixth run's last two seconds overlapped the seventh's first. |
| checking | The holders were gone before the last two runs had been checked, so whether a blamed holder had its block was not checked for all of their frames. |

Every script was rehearsed on one machine, and then on twelve holders with 2048³. In all the machines took 516 core-hours.

**Not shown:** 600 holders, the mended writes at size, gateways with their cores to themselves, a second timestep (the disks had room, but loading takes a quarter of an hour), the end of the repair, seeks, and whole pictures.
