# Where the time goes

## The question

[On 600 machines](six-hundred-holders.md) the worst frames had about 30 dB, and we could only guess what they waited for. The next speed work has to be chosen by a measurement.

With 600 holders of one core, 8192³ voxels in cold blocks of 256³, six sites, and 40 users at ten settled frames a second among stragglers and churn:
how far is a frame from what the hardware could do, which phase takes its time, what do its holders do until 90% of them have finished, and why is the last one last?
What changes at four times the load? And the same, briefly, for loading the volume.

One machine cannot say. Its holders share 32 cores and one disk, and a volume that fits has a sixty-fourth of the blocks, so a frame meets few holders.

## The answer

**This is 480 holders, not 600.** We could get no more than 500 machines, and the gateways and the users took 18. The volume and the load are the full ones, so each holder had a quarter more than at the target.
The program is `1649f911` with the timing lines added. There is one run at each load.

- **A frame takes 13 times its limit.** The typical request took 1,774 ms, and the work in its picture needs 136 on this hardware. The median quality is 40.5 dB, and the headline 17.3 where about 40 is possible.
- **The time is the holders'.** Admitting, ranking, planning, blending, encoding and sending take about 60 ms together. The gateways' loops are a fifth busy, and holders' links 2%.
- **Half of the holders' work is never shown.** Of 11.2 core-seconds for each settled frame, the pass that is shown takes 5.6. Sketches take 3.6, and passes that are lost 2.0.
- **The sketch is far too dear.** One takes 2.6 core-seconds and reads 300 MB, for 35 pieces that are ordered 2.4 times each. A third of that goes on orders that are withdrawn.
  So the first picture takes 556 ms. At four times the load sketches take 81% of the work, and 92% of frames end as a sketch.
- **The poor frames lost their passes.** Of those under 30 dB, 65% show only the sketch, and 27% have coarser backups. Only 8% were planned to be poor.
  The lost ones are large: typically 1,000 tasks and 17 core-seconds in two tries, with 15% of the tasks handed back.
- **The last holder is seldom a slow or faulty one.** In 61% of passes it was redrawing work that a healthy holder had handed back, and in 4% a fault was the cause.
  A frame's holders work on it for 14% of the time until 90% have finished. They wait 15% for other orders, and 51% with their part done.

So machines are busy (62%, and the fastest third 68%), but much of it in vain. By these figures we would work in this order:

1. Make the sketch cheap, with fewer bytes and fewer second tries. It is a third of the holders' work at ordinary load, and four fifths at four times that.
2. Make a cold brick cheap. Reading and decoding are 58% of the tasks' processor time. In poor frames' sketches the rays take four times as long as the decoding, against about once in the others'.
3. Place work where it will be accepted, or let it move sooner, and never lose a whole pass for its last pieces.

Planning, blending and the gateway's loop are not worth work at this load.

## The result

| result | ordinary load | four times that |
|---|---|---|
| holders, and the whole cores that they amount to | 480, 188 | 480, 188 |
| requests; settled; traced to the end | 1,016; 600; 592 | 4,775; 2,400; 2,385 |
| late; refused; lost | 1; 10; 0 | 0; 16; 0 |
| sent on to a second gateway | 5 | 1 |
| headline, dB | 17.3 | 18.1 |
| that, of the frames that were traced | 23.0 | 20.6 |
| median, dB | 40.5 | 31.1 |
| frames under 30 dB | 12% | 48% |
| holders' processor time for a settled frame, ms | 11,872 | 3,530 |
| gateways' processor time for a settled frame, ms | 368 | 135 |

A refused or late frame counts as 0 dB. "Traced" leaves those that were refused, and those that went to two gateways.

Three answers came late at ordinary load, by 127 to 270 ms, all from one gateway within two seconds. It had handed them over in time, 1,936 to 1,971 ms after their requests, so they were held up on the way out.
The table counts only one as late. The other two users had sent their requests on to a second gateway, which refused them, and that counted as their ending. Four of the ten refusals were of that kind.
The other six came in the run's first six seconds, and the 16 at four times the load in its first 14. Both runs began on a fleet that had been idle for about six seconds.

## Ordinary load: 40 users, 10 settled frames a second

| what was shown | all frames | those under 30 dB |
|---|---|---|
| a pass, as planned | 61% | 6.1% |
| a pass, with coarser backups | 22% | 27% |
| the sketch: its passes were lost | 14% | 65% |
| the sketch: no pass was worth its price | 3.9% | 1.5% |

### The limit

For each frame we took the processor time, the bytes read and the bytes returned of the pass that was shown. Each is spread evenly over the whole fleet: 188 cores, 480 disks of 157 MB/s, 480 links of 100 Mbit/s, and one gateway's 1 Gbit/s.
The limit is the longest of those, plus the longest round trip to a holder and the PNG's time on the gateway's link. It is for a frame that has the fleet to itself, with today's cost for each voxel.

| the shown picture's work, ms | typical | slowest 1% | mean | mean of the worst 5% by quality |
|---|---|---|---|---|
| all processors | 20 | 253 | 34 | 32 |
| all disks | 7.9 | 174 | 18 | 7.6 |
| all holders' links | 0.6 | 7.7 | 1.2 | 0.4 |
| the gateway's link | 28 | 370 | 57 | 19 |
| **the limit**: the longest of those, a round trip, and the PNG's bytes | 136 | 509 | 162 | 139 |
| **the request took** | 1,774 | 2,062 | 1,727 | 1,918 |

A frame is meant to use its two seconds to get better, so the real loss is quality. At ten frames a second, a frame's share of this fleet is 19 core-seconds and 7.5 GB of reading, and the shown pass used 30% and 17% of that.
The 40 dB is an estimate from [the earlier run](six-hundred-holders.md#what-bounds-them): the dearest views reach it with every block at level 1, which takes 1.7 times a frame's share of 600 holders, and they are a quarter of the views.

### The phases

The phases follow one another, so their means add up. "Typical" is the median, and "slowest 1%" the 99th percentile. Blending and encoding are interleaved, so their time is split by their threads' sums.

| phase, ms | typical | slowest 1% | mean | mean of the worst 5% by quality |
|---|---|---|---|---|
| admit: parse, resolve and queue | 0.5 | 117 | 4.5 | 5.0 |
| rank | 8.5 | 63 | 12 | 12 |
| admit: plan the sketch, and decide | 1.3 | 8.6 | 2.0 | 2.9 |
| the sketch and any earlier passes | 244 | 1,344 | 285 | 8.3 |
| plan the pass that is shown | 2.9 | 18 | 3.5 | 0.1 |
| holders' tasks | 1,204 | 1,687 | 1,174 | 826 |
| blend | 5.4 | 37 | 8.0 | 6.7 |
| encode | 1.9 | 18 | 3.0 | 5.4 |
| held while a better pass is tried | 1.4 | 1,492 | 204 | 992 |
| send, and the request's way in | 16 | 176 | 30 | 61 |
| **the whole request** | 1,774 | 2,062 | 1,727 | 1,918 |
| the first picture, from the request | 556 | 1,197 | 583 | 892 |

### The holders of a frame

A holder has finished when its last answer reaches the gateway. One whose work was withdrawn, because another had done it, does not count. The long tail is from 90% to the last.

| ms from the first order: typical / slowest 1% | holders | half had finished | 90% had | the last had | the long tail |
|---|---|---|---|---|---|
| first picture | 29 / 139 | 163 / 381 | 389 / 731 | 502 / 1,034 | 106 / 441 |
| shown pass | 80 / 411 | 365 / 1,004 | 892 / 1,458 | 1,203 / 1,687 | 286 / 773 |
| shown pass of the worst 5% | 53 / 176 | 247 / 504 | 553 / 1,164 | 798 / 1,654 | 226 / 490 |

The next table adds up the first 90% of each pass's holders, from the pass's first order until the last of those had finished. Holders log each turn of drawing and each read, so this is measured.
"Waiting for its order" is the time before a second try was sent. "Sending" is what is left of an order's time at the gateway after the holder's own account and the round trip, so no two clocks are compared.

| a frame's holders, until 90% had finished | first picture | shown pass | shown pass of the worst 5% | the shown pass's last holder |
|---|---|---|---|---|
| computing: rays and packing | 8.9% | 5.4% | 10% | 7.6% |
| computing: decoding voxels | 5.8% | 3.9% | 3.4% | 5.8% |
| computing: reading and checksums | 1.8% | 2.3% | 1.7% | 3.9% |
| on disk | 3.1% | 2.6% | 3.7% | 3.9% |
| sending: both links' queues, and both loops | 2.0% | 1.1% | 2.3% | 0.7% |
| waiting: the round trip | 10% | 4.9% | 7.8% | 4.4% |
| waiting: for its order | 4.1% | 14% | 5.5% | 46% |
| waiting: for other orders' computing | 9.4% | 12% | 9.0% | 22% |
| waiting: for other orders' reads | 1.9% | 3.1% | 1.7% | 5.7% |
| waiting: for a loan | 0% | 0.0% | 0.2% | 0% |
| waiting: for its own loop or a core | 0.1% | 0.1% | 0.1% | 0.2% |
| waiting: done, for the other holders | 53% | 51% | 54% | 0% |

A straggler, or a second try, is named as the cause first. Otherwise it is what the last holder spent most on beyond its pass's median holder. If that is computing, it counts as a slower machine when its slowdown stands out more than its work does.

| why the last holder was last | first picture | shown pass | shown pass of the worst 5% |
|---|---|---|---|
| a fault: it redrew the work of a straggler or a dead holder | 1.9% | 3.0% | 0% |
| a fault: it was a straggler | 0% | 1.2% | 0% |
| a slower machine | 3.5% | 1.2% | 3.3% |
| more work: computing | 25% | 5.7% | 30% |
| more work: its disk | 10% | 0.7% | 6.7% |
| waiting: for other orders' computing | 22% | 13% | 13% |
| waiting: for other orders' reads | 6.8% | 3.4% | 3.3% |
| waiting: for the links or the gateway's loop | 0.8% | 0.2% | 3.3% |
| waiting: it redrew work that a healthy holder had handed back | 1.4% | 61% | 6.7% |
| waiting: it redrew work that was overdue on a healthy holder | 28% | 9.8% | 33% |

### The fleet

"Computing" is a holder's share of its slowed core.

| holders over the run: mean / busiest | computing, % | on disk, % | MB/s read | link, % |
|---|---|---|---|---|
| all | 62 / 87 | 18 / 53 | 45 / 126 | 1.8 / 6.2 |
| fastest third | 68 / 84 | 35 / 53 | 82 / 126 | 3.0 / 6.2 |
| slowest third | 48 / 78 | 2.9 / 12 | 11 / 35 | 0.8 / 1.9 |

Gateways' loops were 14 to 21% busy.

| holders' work for each settled frame | tasks | handed back | rays, core-ms | decoding | reading | MB read | MB sent |
|---|---|---|---|---|---|---|---|
| passes that were shown | 244 | 10% | 2,176 | 1,539 | 1,906 | 1,274 | 6.8 |
| sketches | 116 | 0.2% | 1,764 | 1,048 | 755 | 423 | 1.5 |
| passes that a later one bettered | 1.3 | 3.6% | 9.9 | 7.0 | 8.0 | 4.4 | 0.0 |
| passes given up or lost | 129 | 15% | 785 | 489 | 757 | 471 | 2.7 |

## Four times the load: 160 users, 40 settled frames a second

| what was shown | all frames | those under 30 dB |
|---|---|---|
| a pass, as planned | 4.1% | 5.1% |
| a pass, with coarser backups | 4.6% | 8.3% |
| the sketch: its passes were lost | 22% | 44% |
| the sketch: no pass was worth its price | 70% | 43% |

| the shown picture's work, ms | typical | slowest 1% | mean | mean of the worst 5% by quality |
|---|---|---|---|---|
| all processors | 7.1 | 51 | 12 | 25 |
| all disks | 2.5 | 13 | 3.9 | 6.6 |
| all holders' links | 0.1 | 0.7 | 0.2 | 0.0 |
| the gateway's link | 4.1 | 34 | 7.5 | 1.1 |
| **the limit**: the longest of those, a round trip, and the PNG's bytes | 105 | 149 | 107 | 120 |
| **the request took** | 1,588 | 1,988 | 1,654 | 1,819 |

| phase, ms | typical | slowest 1% | mean | mean of the worst 5% by quality |
|---|---|---|---|---|
| admit: parse, resolve and queue | 0.5 | 120 | 7.6 | 7.4 |
| rank | 8.6 | 46 | 11 | 13 |
| admit: plan the sketch, and decide | 1.3 | 8.3 | 1.8 | 4.3 |
| the sketch and any earlier passes | 0 | 819 | 36 | 0 |
| plan the pass that is shown | 0 | 3.4 | 0.2 | 0 |
| holders' tasks | 720 | 1,625 | 760 | 931 |
| blend | 2.4 | 17 | 3.3 | 1.9 |
| encode | 2.1 | 12 | 2.7 | 2.6 |
| held while a better pass is tried | 834 | 1,404 | 814 | 843 |
| send, and the request's way in | 12 | 82 | 17 | 15 |
| **the whole request** | 1,588 | 1,988 | 1,654 | 1,819 |
| the first picture, from the request | 737 | 1,220 | 743 | 979 |

| ms from the first order: typical / slowest 1% | holders | half had finished | 90% had | the last had | the long tail |
|---|---|---|---|---|---|
| first picture | 34 / 144 | 293 / 550 | 556 / 837 | 692 / 1,138 | 124 / 470 |
| shown pass | 36 / 148 | 305 / 932 | 571 / 1,431 | 718 / 1,623 | 134 / 490 |
| shown pass of the worst 5% | 76 / 129 | 290 / 493 | 613 / 986 | 932 / 1,317 | 268 / 642 |

| a frame's holders, until 90% had finished | first picture | shown pass | shown pass of the worst 5% | the shown pass's last holder |
|---|---|---|---|---|
| computing: rays and packing | 6.5% | 5.8% | 6.3% | 11% |
| computing: decoding voxels | 4.6% | 4.2% | 3.3% | 5.6% |
| computing: reading and checksums | 1.2% | 1.2% | 0.8% | 2.7% |
| on disk | 1.4% | 1.4% | 0.9% | 3.4% |
| sending: both links' queues, and both loops | 0.9% | 0.8% | 0.9% | 0.8% |
| waiting: the round trip | 8.3% | 7.6% | 7.8% | 7.0% |
| waiting: for its order | 8.3% | 10.0% | 7.1% | 33% |
| waiting: for other orders' computing | 17% | 17% | 15% | 31% |
| waiting: for other orders' reads | 1.7% | 1.8% | 1.1% | 5.6% |
| waiting: for a loan | 0% | 0% | 0% | 0% |
| waiting: for its own loop or a core | 0.1% | 0.1% | 0.1% | 0.1% |
| waiting: done, for the other holders | 50% | 50% | 56% | 0% |

| why the last holder was last | first picture | shown pass | shown pass of the worst 5% |
|---|---|---|---|
| a fault: it redrew the work of a straggler or a dead holder | 2.3% | 2.4% | 0.8% |
| a fault: it was a straggler | 0.0% | 0.2% | 0% |
| a slower machine | 0.7% | 0.6% | 0% |
| more work: computing | 6.9% | 6.4% | 26% |
| more work: its disk | 0.7% | 0.7% | 0% |
| waiting: for other orders' computing | 34% | 31% | 22% |
| waiting: for other orders' reads | 5.2% | 4.7% | 1.7% |
| waiting: for the links or the gateway's loop | 0.0% | 0% | 0% |
| waiting: it redrew work that a healthy holder had handed back | 1.6% | 8.7% | 2.5% |
| waiting: it redrew work that was overdue on a healthy holder | 49% | 46% | 48% |

| holders over the run: mean / busiest | computing, % | on disk, % | MB/s read | link, % |
|---|---|---|---|---|
| all | 65 / 96 | 12 / 45 | 37 / 140 | 1.1 / 4.2 |
| fastest third | 81 / 95 | 25 / 45 | 77 / 140 | 1.8 / 4.2 |
| slowest third | 41 / 89 | 0.9 / 5.6 | 3.6 / 23 | 0.4 / 1.1 |

Gateways' loops were 32 to 35% busy.

| holders' work for each settled frame | tasks | handed back | rays, core-ms | decoding | reading | MB read | MB sent |
|---|---|---|---|---|---|---|---|
| passes that were shown | 7.8 | 16% | 41 | 32 | 36 | 23 | 0.2 |
| sketches | 103 | 0.2% | 1,323 | 834 | 561 | 345 | 1.1 |
| passes that a later one bettered | 0 |  | 0 | 0 | 0 | 0 | 0 |
| passes given up or lost | 38 | 34% | 276 | 101 | 146 | 85 | 0.4 |

## Loading the volume

Each holder's machine made and sent a 480th of the 2.2 TB, before the links and disks were capped. The limit counts all the processor time that the machines used, so it is that of today's code.

| loading, s |  |
|---|---|
| half of the loaders had finished | 436 |
| 90% had | 509 |
| the last had | 697 |
| **the limit**: the processor time that was used, spread evenly | 294 |
| the bytes that were sent, on links of 100 Mbit/s | 362 |
| GB sent | 2,171 |
| GB written | 2,174 |
| the regions were still unfinished | 1,008 |

| machines, until 90% of the loaders had finished |  |
|---|---|
| computing | 35% |
| in the kernel: fresh pages, sending and writing | 21% |
| waiting: for the host's core | 10% |
| on disk, with nothing to compute | 0.1% |
| waiting: for other holders, or done | 34% |

| why the last were last: means, s | first 90% | last 10% | the last |
|---|---|---|---|
| finished after | 422 | 545 | 697 |
| the loader's processor time: more on a slower machine | 168 | 195 | 245 |
| its own holder's processor time: more work | 35 | 46 | 71 |
| taken by the host: a slower machine | 45 | 77 | 148 |
| idle: waiting for other holders | 103 | 132 | 61 |
| times that the loader failed and began again | 0 | 0 | 0 |

The load took 2.4 times its limit, and its tail was 188 s. The last loaders were on slower machines: they needed a sixth more processor time, and their hosts took 70% more from them.
Each loader ends by making as many of the others' blocks as it has of its own, to compare them, so a slow one is slow twice.
The regions have a worse tail. Of their 24,448 copies, 90% were made 90 s after the last block. After 310 s, 107 were still missing, and about one was made each second. We began the runs then, and did not find out why.

## Method

It is [that of the 600](six-hundred-holders.md#method), with these differences. [The manual](../docs/separate-machines.md#running-it-on-your-own-machines) has the commands.

| | |
|---|---|
| machines | Virtual, on AMD EPYC of family 25. Hosts took 5% of the holders' time, and 1.4 of a gateway's 8 cores at ordinary load. Like machines differ up to twofold. |
| network | Tunnels, with packets of 9,000 bytes and not 1,500. Sites are 40, 60 or 80 ms apart. |
| disks | 150 MiB/s, with no seek time. The holder's cache has 25 MB, and its files leave the page cache each second. |
| faults | 5% of holders were stragglers at any moment. In under three minutes 25 were killed and restarted. |
| traffic | `dlvr bench`, with seeds 5101 and 5102, on twelve machines. The earlier runs had another checker's views, so their figures are not strictly comparable. |
| checking | Every answer's time, order and manifest. Quality is from 256 pixels, but only one pixel of each frame was compared with its manifest. Nothing but the three late answers was found. |

We rehearsed on nine processes, and then on twelve holders with 2048³. In all the machines took 292 core-hours.

**Not shown:** what the timing lines themselves cost (a gateway wrote one or two thousand a second), seeks, several timesteps, and which views the poor frames had.
The first picture is twice as slow as in the earlier run. Fewer holders explain part of that, and we did not trace the rest.

## Large blocks on one machine, with bits and parts

Two scale models ran on eight cores of an AMD EPYC with AVX-512, at about `48cf2893`, once each. The outside checker sent the requests. Both have 48 slowed holders, two stragglers, links of 100 Mbit/s and a round trip of 40 ms.
The limit and the rows are counted as above. **The full size was not run.**

| | close views | cold disks |
|---|---|---|
| volume | 2 × 1024³ in blocks of 256³ | 1024³ in blocks of 128³ |
| holders' cores; disks; caches | 4.5; in memory; 1 GB | 22; 20 MB/s and 8 ms; 7 MB |
| frames; pixels | 4 a second; 1024² | 10 a second; 256² |
| headline / median, dB | 44.6 / 48 | 46.8 / 48 |
| **the limit**, ms: typical / slowest 1% | 93 / 328 | 54 / 71 |
| **the request took** | 682 / 1,877 | 322 / 1,065 |
| of that: the sketch and earlier passes | 53 / 848 | 12 / 151 |
| holders' tasks | 582 / 1,448 | 278 / 927 |
| ranking, planning, blending, encoding and sending, as a mean | 17 | 8 |
| holders in the shown pass | 11 / 42 | 26 / 39 |
| half of them had finished | 266 / 899 | 82 / 277 |
| 90% had | 504 / 1,205 | 170 / 726 |
| the last had | 582 / 1,447 | 278 / 927 |
| the long tail | 17 / 473 | 76 / 435 |

| a frame's holders, until 90% had finished | close views | cold disks |
|---|---|---|
| computing: rays and packing | 26% | 8.2% |
| computing: reading and decoding | 7.0% | 4.1% |
| on disk | 0% | 7.5% |
| sending | 0.4% | 1.0% |
| waiting: the round trip | 5.3% | 15% |
| waiting: for its order, a loan or a core | 4.6% | 3.5% |
| waiting: for other orders' computing and reads | 11% | 7.0% |
| waiting: done, for the other holders | 46% | 54% |

| why the last holder was last | close views | cold disks |
|---|---|---|
| a fault: it was a straggler, or redrew one's work | 2.9% | 7.8% |
| a slower machine | 12% | 2.7% |
| more work: computing | 48% | 4.0% |
| more work: its disk | 0% | 39% |
| waiting: for other orders | 27% | 34% |
| waiting: it redrew work that was handed back or overdue | 8.0% | 13% |
| waiting: for a loan or a link | 1.6% | 0% |

| over the run | close views | cold disks |
|---|---|---|
| processors busy: all; the fastest third; the slowest | 36; 56; 19% | 16; 11; 22% |
| disks busy, likewise | 0% | 20; 30; 6.7% |
| holders' core-ms for a frame: the shown pass; sketches; other passes | 328; 5.5; 37 | 209; 10; 11 |
| tasks of shown passes that were handed back | 0.9% | 0.3% |

A frame takes six or seven times its limit, and the aim was twice. But little work is in vain: about nine tenths of it is shown, and every frame of the close views was shown as planned.
What stands in the way is the spread. A typical frame uses 11 or 26 of the 48 holders, and they are done and waiting for half of its time. The planner stops spreading once a pass is safely in time, since a further holder costs an order and decodes the same tiles.
A third of the grain took the simulator's median from 673 to 571 ms, for a fifth more messages and [no better pictures](cache-of-parts.md#why-the-cache-was-not-enough).
With cold disks, the limit also leaves out seeks.
