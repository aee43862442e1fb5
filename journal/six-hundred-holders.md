# The target: 600 separate machines

## The question

[On 100 machines](hundred-holders.md) the promises held. That run could not show a gateway with 600 peers and its full load, or a volume with eight voxels to a pixel.
One machine cannot either: its 600 holders share 32 cores, and have blocks of 32³ in memory. The last run at true size, of [an earlier scheduler](separate-machines-before-0.3.0.md), had 7 to 21 dB and late frames.

With 600 holders of one core, 8192³ voxels in cold blocks of 256³, six sites with a gateway each, and 40 users at ten settled frames a second among stragglers and churn:
is any frame late, refused or holed, and are these aims met? Only a fleet of that size can say.

| run | aim for the headline / median, dB |
|---|---|
| cold disks of 500 MiB/s | 36 / 44, and a first picture within 400 ms (p95) |
| cold disks of 150 MiB/s | 32 / 41 |
| four times the load | 25 |
| a site lost at peak traffic | 28 |

Besides: are the sends that stall for 200 ms held by BBR's probe of the round trip?

## The answer

**The medians are met or nearly so. Every headline is missed, and so is the first picture. About one request in a thousand is late, and one in 250 at four times the load.**
Among 75,000 frames none had a wrong pixel or broke the order rule. Only the first two runs at four times the load had holes.

These are the runs of `0e583c14` with the default policy, on seeds that nothing was tuned to. A run has 1,045 requests, 600 of them settled, or four times as many.
A late or refused frame counts as 0 dB, so each costs an ordinary run's headline 1.1 dB. *Apart from time* takes late pictures as they were, and leaves out refusals.

| run | seeds | headline, dB | apart from time | median, dB | first picture, ms (p95) | drag gap, ms (p95) | late | refused |
|---|---|---|---|---|---|---|---|---|
| 500 MiB/s | 4811 to 4813 | **31.8, 33.9, 30.5** | 33.0, 33.9, 31.6 | 44.0, 44.1, 43.8 | 524, 498, 462 | 312, 347, 318 | 1, 0, 1 | 0 |
| 150 MiB/s | the same | **31.3, 29.3, 30.0** | 31.3, 30.4, 31.1 | 42.9, 43.7, 42.8 | 524, 517, 524 | 349, 369, 345 | 0, 1, 1 | 0 |
| four times the load | 4814 | **22.5** | 27.0 | 36.1 | 803 | 553 | 16 | 3 |
| a site lost | 4815 | **27.9** | 32.3 | 42.5 | 450 | 312 | 4, all before the loss | 0 |
| a site lost at four times the load | 4814 | **22.8** | 27.0 | 35.6 | 869 | 667 | 17, 7 of them before it | 1 |

The lost site took 6 and 57 requests with its gateway, which are counted apart. The four late frames of the first two rows missed by 12, 428, 29 and 64 ms.

## What bounds them

| figure | bound | evidence |
|---|---|---|
| late frames | The gateway's machine | Its network is a tunnel that pays for each packet. It never took in more than 47,000 packets or 61 MB in a second, though a probe from a few holders shows 100. In a burst, round trips to users rise from 5 ms to hundreds, and a send takes up to 1.5 s where the median is 14 ms. Hosts also took up to 4 of a gateway's 8 cores. Its event loop is only 20% busy, and 36% at four times the load. |
| headline | The faster holders' processors, then that link | 23 to 29 of a run's worst 30 frames show thin shells. An overview of them has about 29 dB at level 2, and 40 or more with all its 6,397 blocks at level 1. That takes 0.17 s of the whole fleet, and a frame's share is 0.1. The fastest third of the holders are 53 to 81% busy, and read 70 to 260 MB/s. The slowest third are 8 to 42% busy. Close views of shells bring 15 to 30 MB each, and lose rays to the link's price. |
| first picture | The last of a sketch's 15 to 54 pieces | Sketches that are expected after about 150 ms take 250 to 300 at the median. We did not trace where that piece waits. |

We first took the holders for idle, because manifests said `limited_by` the link or the gateway. That names only the resource that full detail would need longest.

**BBR's probe explains half of the stalls.** In two runs `ss` read each user's connection twenty times a second. Of 3,062 sends, 27 took over 150 ms. In 14 of them the connection was in ProbeRTT,
with bytes waiting. Those took 153 to 264 ms. The other 13 took up to 667, and one of them made those runs' late frame. CUBIC on users' connections is no cure: see below.

## The other runs

They are in order, at 500 MiB/s, and on seed 4801 unless one is given. [large-bricks.md](large-bricks.md) explains the changes. Each is a single run, and the hosts' own load varied, so 2 dB or a few late frames mean little.

| commit | run | headline / median, dB | first picture, ms (p95) | late | refused |
|---|---|---|---|---|---|
| `e1263454` | the first 10 s after a start, seed 4800 | 19.6 / 40.8 | 1,880 | 1 | 0 |
| | 4801 to 4803 | 25.4 / 43.1, 33.2 / 43.7, 33.1 / 44.3 | 564, 560, 532 | 6, 0, 1 | 0 |
| | four times the load, 4804; 4 holed, and a stream starved twice | 11.1 / 35.3 | 1,301 | 76 | 6 |
| | `base:7` | 28.8 / 42.4 | 490 | 1 | 3 |
| | packets of 9,000 bytes from holders | 33.5 / 44.2 | 519 | 0 | 0 |
| `056a22da`: faster decoding, and the price of the busiest holders | default, with five holders and a gateway under a profiler | 28.4 / 43.0 | 528 | 2 | 1 |
| | `crowding:0` | 20.2 / 44.9 | 507 | 9 | 2 |
| | four times the load, 4804, `gateway.link_mbit = 400`; 1 holed | 21.6 / 35.6 | 925 | 16 | 7 |
| | `favour:4+base:8` | 33.9 / 42.9 | 437 | 0 | 0 |
| `96a2b559`: the link's figure falls after a short burst | default | 30.8 / 43.3 | 453 | 1 | 0 |
| | four times the load, 4804 | **27.0** / 35.6 | 738 | **0** | 0 |
| `34209366`: no holder is left idle | a site lost, 40 s, 4805, `favour:4+base:8+crowding:0` | 31.0 / 43.1 | 472 | 0 | 0 |
| `aceec83d` on gateways: cuts count decoding, and a burst at most halves the figure | default | 33.0 / 44.4 | 469 | 0 | 0 |
| | `favour:4+base:5.5` | 28.9 / 44.2 | 518 | 2 | 0 |
| | that, with `surge:150` | 32.4 / 44.3 | 510 | 0 | 0 |
| | `favour:4+base:8+surge:150` | 32.0 / 42.8 | 438 | 1 | 0 |
| | that, with `steepness:7` | 28.9 / 43.0 | 541 | 4 | 0 |
| `0e583c14` with `favour:4+base:6+surge:150` | and `link-slack:2`, just after all holders had restarted | 27.4 / 41.3 | 627 | 2 | 0 |
| | and `gain:2` | 32.2 / 44.3 | 560 | 1 | 0 |
| | 4811 to 4813, in turn with the default's runs above | 23.9 / 43.7, 29.0 / 43.6, 31.4 / 44.0 | 907, 619, 516 | 5, 1, 1 | 3, 0, 0 |

We had expected a stronger favour for poor frames to raise the headline. On fresh seeds it did not, so the defaults stay.

The only clean run at four times the load counted on 34 MB/s of a gateway's link, and the last commit on 48. The lower figure cost rays at ordinary load. The two rules were not run on one seed, or in turn.

Most refusals before `96a2b559` came in a run's first seconds. Our recorder opened all its streams at once, and answered their pings so slowly that some passed for 5 Mbit/s. It then opened them 150 ms apart.
One healthy holder was called failed, in `34209366`'s run, at the moment of the cut.

Our scripts spoilt three runs. Two left no whole record. The third had CUBIC on users' connections (`e1263454`), and its gateways were restarted after 54 s. It had 8 late frames apart from those never answered.

## Method

It is [that of the 100](hundred-holders.md#method), with these differences. Every script was first rehearsed on 12 holders.

| | |
|---|---|
| holders | 600, of which 30 are ten times slower at any moment. One is killed or restarted every 3 s. That schedule runs on without end, so two runs of a seed meet different faults. |
| lost machines | Seven holders' machines were lost for good in the second half, for reasons unknown, so the last runs had 593 to 597. None of 98 other holders had ever used over 430 MB. |
| cold | Only the holder's own files leave the page cache each second. Dropping all of it took a tenth of a core. |
| users | 40, or 160, on six machines a few milliseconds from the gateways. When a site is lost, its users move on once a request has had no answer by its deadline. |
| runs | Gateways were restarted for each commit or policy, and then had 5 to 10 s of other traffic, which is not counted. |
| loading | 6 minutes, of which the last 2 went on the last 3%, and 3 more for the regions. It took 2.8 TB with all copies. |
| checking | Quality is taken over 300 pixels of each frame. They are all compared with the reference where a frame has every ray, and otherwise 18 of them, which take 288 rays. |

The reference takes levels 0 to 2 from the formula, and the others from tables of 5 GB, which cost 1.5 core-hours. With one seed of the formula changed, it found wrong pixels in 4 of 17 frames.
The users' machines judged each run during the next, at idle priority. Their recorders stalled once or more for about 100 ms in 11 runs, which may explain a frame that was late by less.
In all the machines took 850 core-hours.

**Not shown:** a network without tunnels, seeks, more than one timestep, uploads beside frames, read-back after faults, repair of a lost site, and whole pictures.
