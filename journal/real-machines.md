# What real machines taught

The first two sections are about version 0.3.0. The others are about 0.2.0, which ran on 25 virtual machines, then 612, and later 107, warm. Every fault in them had
passed all tests on one machine.

## The reworked scheduler on 100 holders

After the next section's runs, the scheduler was reworked on one machine. It then had 40 minutes on 100 holders, which took 84 core-hours.
[This table](separate-machines-before-0.3.0.md) has the runs with default settings, and with blenders. The seeds differ from the earlier runs'.

| aim | before (`3479882`) | after (`30c9f7b`) | |
|---|---|---|---|
| 36 dB cold at 500 MiB/s | 23.1, 28.1, 27.7 | 32.8, 32.6, 27.5 | missed |
| no holes there | none | none | met |
| a first picture within 700 ms there (p95) | 1,620, 1,190, 1,170 | 704, 860, 897 | missed |
| 30 dB cold at 150 MiB/s | 26.0, 22.9, 17.2 | 30.2, 20.9, 29.2 | missed |
| 28 dB through 100 Mbit/s | 0 | 0 | missed |
| nothing late or holed at five times the load | 25 late and 11 holed, of 765 settled | 9 and 6, of 1,149 | missed |

**Cold frames.** Commit `a885aff` reuses the memory that bricks are decoded into. It is one of three commits between the first two pairs of rows, whose seeds differ too.

| | seeds | headline, dB | median, dB | holed | first picture, ms (p95) |
|---|---|---|---|---|---|
| 500 MiB/s, `b78bbcc` | 1183, 1139, 1188 | 28.6, 30.9, 29.5 | 39.7, 39.7, 39.5 | 1, 0, 1 | 850, 1230, 1250 |
| 150 MiB/s, `b78bbcc` | the same | 32.6, 26.9, 24.7 | 39.2, 38.3, 38.8 | 0, 0, 1 | 1080, 1200, 1170 |
| 500 MiB/s, `30c9f7b` | 1048, 1201, 1247 | 32.8, 32.6, 27.5 | 40.7, 40.2, 40.2 | 0, 0, 0 | 700, 860, 900 |
| 150 MiB/s, `30c9f7b` | the same | 30.2, 20.9, 29.2 | 38.9, 39.3, 39.5 | 0, 0, 0 | 710, 650, 700 |
| 500 MiB/s, `30c9f7b`, `fine-piece:0.1+borrow:1e9` | 1048, 1201 | 30.0, 32.1 | 40.6, 41.5 | 0, 0 | 680, 760 |

Holders used 15% of their processors at the median, and prices were mostly near zero. The worst frames were of three kinds:

- Most had one small finer pass, which ended after 1.5 to 1.8 s and left no time for another. One had 30 tasks and 0.02 s of the fleet, and came out at 23.7 dB.
- Some overviews sent 1,500 to 2,100 tasks, took nearly twice the expected effort, and had about 20 open at the end. They had 31 dB, or a hole, or fell to their floor of 19 dB.
- In a burst, prices rose and two frames stayed at or near their floors.

The fear had been that 0.42 s is too little for cold backups. Few frames fell back to their floors, so `rescue:0.45` was not run.

**A send can stall for 200 ms.** That made all four late frames at ordinary load. Of 1,825 pictures in nine such runs, 19 took over 150 ms to send, where 2 MB
usually take 40. A final frame that uses all its time leaves at about 2,000 ms, so it cannot afford that. The first guess was a retransmission timeout. But in a run with the
gateway's TCP counters read every 20 ms, the one stall came with no timeout, retransmission or window probe. The next guess, untested, is BBR's probe of the
round trip, which holds a connection to four packets for 200 ms. Whatever the cause, leaving 90 ms earlier would have saved all four.

**The narrow link.** A floor brings 2.5 MB on average and up to 8, and drags add theirs. The link carried 10 of its 12.5 MB/s, with nine blocks in ten at level 3.
With default settings the gateway's figure for it swung between 4 and 13 MB/s, and floors were refused as needing 3 s. The guess was that too many holders
answer at once, since a floor had 80 tasks. Fewer tasks alone gained little, and holding finer passes back as well gained much:

| warm, 100 Mbit/s | seeds | tasks in a floor | median, dB | late | refused, of 77 | holed |
|---|---|---|---|---|---|---|
| `30c9f7b` | 1048, 1201 | 79, 78 | 20.9, 21.0 | 8, 8 | 20, 15 | 3, 2 |
| with `floor-grain:0.2+floor-piece:0.3+fine-grain:0.4` | 1048 | 17 | 22.4 | 10 | 9 | 5 |
| with those and `free:0+lone:7.5+fullest:0.5` | 1048, 1201 | 13, 15 | 27.7, 29.3 | 0, 2 | 7, 3 | 1, 3 |
| `7a3b5d9`, which leaves room for three floors on an idle link too | 1122 | 64 | 28.3 | 6 | 7 | 3 |

Every headline was 0. The last three words were not run alone, so the grains may still be part of the third row's gain. On seed 1247 the defaults also starved
a stream 7 times.

**Blending was hardly tried.** With `blenders:8` the count of ready blenders swung between 0 and 10, and only 3 pictures were blended in three runs. Yet more
requests were refused than without it, and the link's figure fell to 3 MB/s. Neither cause was found.

**Five times the load** fills the gateway's link, at 70 to 80 MB/s, and the gateway's process takes 1.2 to 1.3 cores. Every refusal of the first run came in its first 14 s,
while its 35 streams were new. Five of the nine late answers were refusals.

**What disturbed the runs.** Two holders' machines were lost for good, one during the third row above and one during the warm runs. The cause is unknown: the fullest of 33
other holders had 850 MB of memory to spare. Up to 300 copies of regions were made again after some restarts, during the start of the run that followed. Our script restarted the gateway before one of
the two parts of a second narrow run of `7a3b5d9` had ended (seed 1059). The other part had a median of 29.1 dB, and 1 late and 1 refused of 34. The falling link was run once only.

## Cold disks, tiles and the new scheduler

Gateways ran commit `3479882`, and holders its near ancestor `9819990`, on seeds 1052, 1121 and 1136. The method is [the earlier one](separate-machines-before-0.3.0.md#method), with
`--close-views 0.3` and 18 users' machines for the 600. *Capped* is `gateway.link_mbit = 350`, and *jumbo* is packets of 9,000 bytes between holders and gateways.
On 100 Mbit/s, blending was on.

| run | headline, dB | median, dB | late | refused | holed | first picture, ms (p95) |
|---|---|---|---|---|---|---|
| **600 holders**: 450 settled requests, of 760 to 1,010 | | | | | | |
| cold, 500 MiB/s, first 30 s | 0 | 41.7 | 21 | 25 | 12 | 2140 |
| cold, 500 MiB/s, capped | 12.3, 7.4, 20.7 | 40.9, 41.2, 42.5 | 4, 4, 1 | 3, 8, 1 | 9, 10, 6 | 1600, 1620, 1510 |
| cold, 150 MiB/s, capped | 0, 0, 9.8 | 37.5, 37.0, 40.7 | 8, 17, 2 | 15, 19, 1 | 7, 17, 14 | 1870, 2010, 1940 |
| cold, 500 MiB/s, capped, a site lost in mid-run | 0 | 38.1 | 12 | 27 | 10 | 1850 |
| cold, 500 MiB/s, capped, 40 frames a second for 25 s (1,000 settled) | 0 | 27.5 | 67 | 128 | 89 | 2020 |
| cold, 500 MiB/s, capped, `schedule=level:3`, 30 s | 0 | 27.7 | 0 | 0 | 32 | 2010 |
| cold, 500 MiB/s, jumbo | 24.7, 26.8 | 43.4, 43.4 | 2, 1 | 0, 0 | 4, 7 | 1280, 1310 |
| warm, jumbo | 27.3 | 45.4 | 1 | 0 | 10 | 850 |
| **100 holders**: 77 settled requests, of 100 to 170 | | | | | | |
| cold, 500 MiB/s | 23.1, 28.1, 27.7 | 40.3, 41.3, 42.5 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 1620, 1190, 1170 |
| cold, 150 MiB/s | 26.0, 22.9, 17.2 | 40.9, 40.8, 41.1 | 0, 1, 0 | 0, 0, 0 | 1, 0, 1 | 1200, 1260, 1110 |
| warm | 26.7 | 42.1 | 0 | 0 | 0 | 1050 |
| warm, five times the load for 30 s (255 settled) | 0, 0, 0 | 33.2, 35.8, 35.0 | 20, 0, 5 | 10, 16, 13 | 4, 3, 4 | 2090, 1880, 1760 |
| warm, the gateway on 100 Mbit/s | 0, 0, 0 | 19.0, 19.7, 19.7 | 19, 7, 6 | 30, 18, 22 | 3, 13, 7 | 2070, 2160, 2090 |
| warm, that link falls to 100 Mbit/s in mid-run (the first for 30 s) | 0, 0, 0 | 32.1, 30.8, 32.9 | 3, 3, 5 | 4, 11, 10 | 4, 5, 6 | 2090, 2060, 2130 |

The aims were 35 dB cold at 500 MiB/s and 30 at 150 on 600 holders with
nothing late, 36 and 30 on 100, 28 through a gateway on 100 Mbit/s, and five times the load without a late frame. **All were missed.** Version 0.2.0
was not run beside them, since it cannot read tiles. Its earlier runs on 100 holders had 32.4 dB warm, and 29.4 and 14.4 cold, so only the last has improved.

**Late frames on 600 holders.** The guess was the gateway's loop, which was 60 to 100% busy at 1.7 frames a second. But its profile is flat (`Assigner::share` 7%,
recovery 7%, `malloc` 12%), and its largest entry is being woken. At 30 MB/s the machine takes in 55,000 packets a second and sends 49,000, and its tunnel
reaches a full core in bursts. One late frame was composed at 1,984 ms and arrived at 2,919, in a burst of 33 MB. Many finals leave at about 2,000 ms, with no margin for that.
Jumbo packets remove nearly all late frames, and all refusals, which points to the cost of a packet.

| cold, 500 MiB/s, commit `9819990`, 60 s | seed | headline / median, dB | late | refused | holed |
|---|---|---|---|---|---|
| defaults | 1152 | 0 / 41.2 | 25 of 926 | 36 | 25 |
| | 1025 | 0 / 42.2 | 21 of 1,037 | 15 | 16 |
| `gateway.link_mbit = 350` | 1025 | 14.6 / 41.1 | 7 of 1,037 | 1 | 8 |
| | 1153 | 16.4 / 42.3 | 4 of 939 | 2 | 9 |

The cap was chosen from one run on seed 1, in which pairs of gateways had the defaults (2.4 dB), the cap (25.8) and eight blenders (11). That flattered it.
It has a cost too: the link's price then keeps some frames with an estimated error above 200 at their floor. Leaving out every frame of 0 dB, the worst 5%
had 23 to 24 dB with the cap, 28 with jumbo packets, and 21 at level 3.

**Blending on holders lost.** With 100 warm holders and a gateway on 100 Mbit/s, three seeds each:

| | median, dB | refused, of 77 | late | holed |
|---|---|---|---|---|
| no blenders, `9819990` | 29.7, 28.6, 30.0 | 3, 8, 5 | 2, 7, 3 | 3, 5, 6 |
| eight, `3479882` | 19.0, 19.7, 19.7 | 30, 18, 22 | 19, 7, 6 | 3, 13, 7 |

One run of `9819990` with eight had 20.0 dB, so the commits' other differences do not explain it. The cause was not found. This network delays the first packet
between two machines that have not spoken for half a minute, which may harm blending and borrowing more than a real one would.

**Warm frames got no better.** One run each on 100 holders, on different seeds: raw packs had 30.0 / 46.6 dB and a first picture within 370 ms (`b1a28e4`), and tiles 31.0 / 42.3
and 790 ms (`9819990`), then 26.7 / 42.1 and 1,050 ms (`3479882`). At five times the load `9819990` had 13.9, 1.3 and 0 dB, with 2, 1 and 10 late.

**Loading** 4096³ on 100 holders took 7.3 minutes with raw blocks, and 3.5 with coded ones. Converting those 1.2 TB to 384 GB of tiles took about 100 s at full speed.

| also seen | |
|---|---|
| A frame ended as its floor though nearly all its refinement had come | One last backup was still open. On 100 holders the worst frame of most rehearsals was of this kind. |
| A frame of 27,849 blocks sent 20,384 tasks | The median is 137, and 1% have over 2,650. Nothing bounds the count. |
| The first 8 s after gateways restart are the worst | Up to 11 of 95 requests were late. Every run in the tables had a warm-up. |
| New streams 60 ms from their gateway were refused | Slow start was taken for a narrow link (`572da9f`). |

**Spoilt runs.** Our script restarted the gateways at the end of three runs: seed 1153 with the defaults lost most of its record, and the manual gives the first 30 s of the
other two. In the capped run on seed 1152 five of the 18 parts never began, because the overview that finds favourite features was refused.

**Next to try:** a send reserve that grows with the bytes still on order, a bound on a frame's tasks, fewer packets for reports and acknowledgements, and the cause of blending's loss.

## Why one machine was not enough

| option | shows | hides |
|---|---|---|
| `dlvr up` with injected delay and cuts | The scheduler, at 600 holders. | TCP never sees the delay or a lost packet, a cut is always two-way, and a killed node keeps its page cache. |
| Namespaces with a forwarder of our own, and ext4 images (`bench/sites`) | Real TCP, one-way cuts, lost unsynced writes, and the manual's keys. | Separate processors, disks and clocks. One Python process carries every packet, so it must stay small. Its kernel allowed BBR but not CUBIC. |
| **Separate machines** | All of that, and 64 MB blocks on full disks. | Their network was a tunnel that takes processor time. |

The namespaces had found two faults. A gateway listened before the catalog was back after a power cut, and now hangs up until it
has read it (`f2a0390`; a 503 was built first, and broke the promise that only lack of time is refused). Grants expired by the
holder's clock, and now do by the gateway's (`689820a`).

## TCP

**Which congestion control?** 18 holders, 1024² frames, 275 requests. The two rows are some commits apart.

| frames travel by | headline when calm | at 1% loss |
|---|---|---|
| CUBIC, Debian's default | 9.1 dB | 20 late, 143 refused |
| **BBR** (`b6a4b56`) | 40.9 dB | none late or refused, 36.5 dB |

CUBIC starts slowly again after every pause, and frames are all pauses. But BBR is wrong for copies between holders. On links of
100 Mbit/s they sent 25% of their bytes twice, and the frames' connections beside them lost 4 to 7%. Under CUBIC it was 0.2%. So
each connection gets its own: BBR if one end is a gateway, and otherwise the system's.

**The link probe measured itself.** Each probe was sized by the last one's result, and lasted a few round trips, so it saw slow
start and stayed at 9 to 16 MB/s on a link of 125. The namespaces had shown the same figure, and the forwarder was suspected. Probes
now follow one another while the result grows. That gave 18 to 43 MB/s from 18 busy holders, and 85 to 130 from 600.

**A stream's first frames were up to 800 ms late.** The gateway trusted its congestion window, and the client's receive window had
not grown. It now assumes a first window until it has timed two sends. Packets of 60,000 bytes made this far worse, because the
receive window then stuck at one packet, so they were not used for any figure. [slow-clients.md](slow-clients.md#lost-packets-and-new-connections)
has the margin for lost packets.

## A cut-off gateway held requests past their deadline

Without its lease a gateway held each request for 3 s, in the hope of renewing it. In a partition 11 requests were late, and
`dlvr render` was late four times running, because its probe with the admin token was still answered. With a hold of 0.5 s every
request was answered in time by another gateway.

## Loading

**Fast holders hung up on loaders.** 14 blocks in flight passed the 1 GiB that a holder keeps for clients without a certificate.
Loaders took that for a failure, made the block again and sent it elsewhere. A larger limit would only move the cliff, so a
connection now waits its turn unread. 1,000 blocks from 18 machines had taken over 6 minutes. Afterwards 32,768 from 600 took 8.5, of which the
last 2 went on the last 3%.

**Disks that are nearly full starve the fastest holders of regions.** Shares follow speed, so the fastest fill first, and a full
holder takes no regions. Blocks now leave 28% of the room. Even so the director went on planning regions by speed alone, and a holder
refuses one only after fetching it: 4,000 copies of 77 MB were ordered in vain, round after round. Two fixes failed, because
the room that a holder reports is the room for *blocks*, which may push regions out. The third subtracts its regions (`1be4881`), and
they were then all made in about 3 minutes. Most runs were taken before that, and their first pictures came two to three times later.

## The bottleneck is the gateway's machine

The guess had been the holders' disks. But their backlog was 80 ms, while a gateway's event loop took 40 to 90% of a core and its
machine's tunnel 60 to 90%. A final frame takes over a thousand tasks. The loop's profile is
flat: 38% kernel, 14% TLS, 15% the C library.

| tried, on seed 2 | late | headline, dB |
|---|---|---|
| Ordinary packets, and the measured link | 33 | 0 |
| Ordinary packets, and a gateway that plans for 300 Mbit/s (`e5a9526`) | 1 | 25.9 |
| Jumbo packets | 0 | 29.1 |
| Jumbo packets, once the regions were all made | 0 | 32.8 |

The rows are some commits apart, and the second had less copying beside it than the first. The cap is a config key and not automatic, because a rule that lowers the link's figure under
delay could not be tried against a starved host in the time that the machines were there.

What is left to try: a price for each task, since the planner counts only bytes and effort, and more than one thread for the holders'
connections.

## Does the rule for choked links work?

In part. It was written against the simulator, and then tried on 100 holders at the same load for each holder and gateway.

**The choke of the 600 did not come back.** With ordinary packets the gateway took in 100 MB/s, at twice the load too. So it probably
came from the number of peers or of tasks, or from the copies in the background. The rule never fired on that healthy link, nor at 1% loss.

**With the link cut to a quarter** three runs had 7 late requests instead of 25, and 1 frame with holes instead of 73. The simulator
had no late frame, and lost under 1 dB of headline. What it misses:

- Frames that are under way when the link first chokes have already ordered their bytes. Answers then waited up to 3 s.
- The figure grows back past the link's 31 MB/s within about 10 s, and reached 50. Spells shorter than 600 ms do not lower it.
- Probably, but untested: users' requests, and the acknowledgements of their frames, wait in the same queue. No deadline allows for that.

Other constants are no cure. Recovery in 120 s, a fall to a quarter at once, and a fall whenever less than 1.1 times the figure comes, kept it at
35 MB/s or less, and one frame was still late. That was a single run, and the constants stay. Next to try: take the delay that holders'
answers show off each frame's time.

## The simulator

At true size, with 120 timesteps in place of one, it gave 16 dB where one gave 29 to 34, and level 3 gave 11.7.

```sh
dlvr simulate --block 256 --slowdown 1:10 --core-effort 6e8 --disk-mb-per-s 500 --cache-mb 3000 --rtt-ms 60 --timesteps 1
```

Given the fleet's measured speed it has the latencies within 20%, and the headline within 1 dB. It puts 25% of blocks at level 0, and
the real run 7%. The likely cause, untested, is that its summaries come from a volume of 512³, whose coarse levels lose far more than
those of 8192³: its median at level 3 is 16 dB, and the real one 28. No constant was fitted to close the gap.

On 100 holders its latencies were 31 to 46% too low, so the agreement on 600 may be luck. It again had too many blocks at level 0.

## Checking at full size

A run's pixels cost a core-hour. Fewer pixels bias the headline down, and separate seeds change the traffic's favourites. So
`dlvr bench --part` deals one plan's users among machines, and `--log` lets their results be joined. On 48 cores, at idle priority,
one run was checked during the next.

## Faults on 25 machines

There were 18 one-core holders and six gateways of 2 cores, with ordinary packets, and users 40 to 80 ms away. In each trial 18 users ask for
120 settled frames of 384² in 30 s, with drags, from 256³ voxels. Meanwhile about 100 blocks are uploaded. Cuts, loss and caps last 15 s.
These are single runs of commit `b6a4b56` (§: `b347e4c`, whose frames went by CUBIC).

| trial | lost with a gateway | final frame, ms (p50 / p95) | headline, dB |
|---|---|---|---|
| § calm | | 355 / 562 | 48 |
| § power loss on a block's three holders, straight after its 200 | | 376 / 616 | 48 |
| § power loss everywhere | 23 | 379 / 880 | 48 |
| two sites cut off from four | 0 | 371 / 1831 | 27.6 |
| a site is not heard | 0 | 288 / 756 | 43.3 |
| a site hears nothing | 0 | 267 / 1285 | 35.4 |
| § a site lost | 3 | 381 / 875 | 47.9 |
| 1% of packets lost | | 401 / 1552 | 48 |
| § a site's disks at 20 operations and 2 MiB a second | | 397 / 634 | 48 |
| every node's clock up to 6 hours out, then a load | | 270 / 511 | 48 |
| a holder, and a gateway with its catalog member, destroyed; replaced afterwards | 3 | 253 / 487 | 48 |
| 1024² | | 607 / 1578 | 40.9 |
| 1024², and 1% of packets lost | | 740 / 1627 | 36.5 |

No request was refused or had a late frame, and all 1,970 acknowledged blocks were read back at the end. In the three partitions the cut-off
gateways hung up, and others answered their users in time. Without BBR, that last trial had 20 late
requests and 143 refused.

## Every run on 600 holders

All but a short one under a profiler. Holders ran commit `19660a3` (‡: `eafa194`). Gateways ran `138ddfc` in the first two rows, and otherwise
commits between the holders' and that.

| run | late | refused | frames with holes | headline, dB | median, dB | first picture, ms (p50 / p95) | final frame, ms (p50) |
|---|---|---|---|---|---|---|---|
| **seed 1** | **1**, by 44 ms | 0 | 0 | **30.8** | 46.7 | 411 / 885 | 1276 |
| **seed 2** | 0 | 0 | 0 | **32.8** | 47.9 | 403 / 831 | 1298 |
| † seed 1, just after a restart | 0 | 3 | 6 | 21.0 | 42.0 | 1152 / 1707 | 1589 |
| † ‡ seed 1 | 0 | 0 | 7 | 20.8 | 42.2 | 1420 / 1811 | 1753 |
| † seed 2 | 0 | 0 | 3 | 29.1 | 44.5 | 1070 / 1700 | 1638 |
| † seed 3 | 0 | 0 | 0 | 31.0 | 45.4 | 922 / 1555 | 1573 |
| † seed 4, a site lost | **1** | 0 | 0 | 29.2 | 46.1 | 766 / 1537 | 1511 |
| † 20 frames a second, 30 s | **3** | 2 | 0 | 28.3 | 43.8 | 662 / 1325 | 1418 |
| † 40 frames a second, 30 s, 2,232 requests, 128 pixels | **81** | 34 | 69 | 0 | 37.6 | 1014 / 1810 | 1411 |
| † seed 2, `schedule=level:3` | **5** | 0 | 246 | 0 | 25.9 | 1131 / 2030 | 1119 |

† Regions were being copied in the background, on the same links. That is what loading does to frames, and it makes the last row an
unfair baseline. Its frames without holes give a fair one: **everything at level 3, never late, would have a headline of at most 23.3 dB.**

When the site was lost, the one late frame came about 20 s afterwards. The benchmark's seven users there lost 8 requests, since at that
commit they waited a whole deadline before they failed over. Of 8 calls of `dlvr render` that began there in the first 10 s, 6 got their frame and
2 a refusal, all within 1.7 s.

| packets of 1,500 bytes to gateways | late | refused | headline, dB | median, dB |
|---|---|---|---|---|
| † ‡ seed 1, just after a restart | **77** | 61 | 0 | 40.9 |
| † ‡ seed 2 | **33** | 7 | 0 | 44.6 |
| seed 2, `gateway.link_mbit = 300` | **1**, by 47 ms | 0 | 25.9 | 39.5 |

The background copies came to an end around the last run, so not all of its gain need be the cap's.

## Every run on 100 holders

In the order that they ran. Holders ran `554f3cc`. The gateway was restarted 16 s before each run, except the first and those with a lost site or lost
packets. *Cut* is its link at 250 Mbit/s. Loading took 6 minutes and the regions 2, both before the links were narrowed.

| run | gateway | late | refused | frames with holes | headline, dB | median, dB | first picture, ms (p50 / p95) | final frame, ms (p50) | link's figure, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| seed 9, cold caches | `554f3cc` | 0 | 0 | 0 | 33.4 | 43.4 | 326 / 744 | 1171 | 83–99 |
| ¶ seed 1 | `d9bbc23` | 1 | 0 | 0 | 28.5 | 47.3 | 257 / 580 | 952 | 99–115 |
| ¶ seed 1: no result | `554f3cc` | | | | | | | | 105–109 |
| ¶ seed 1, cut before | `554f3cc` | 5 | 0 | 0 | 6.6 | 37.5 | 770 / 1779 | 1329 | 16–106 |
| ¶ seed 1, cut before | `d9bbc23` | 6 | 1 | 32 | 0.0 | 28.4 | 1396 / 2214 | 1692 | 88–109 |
| seed 1, cut before, each answer traced | `032702d` | 2 | 4 | 5 | 0.0 | 37.9 | 902 / 1975 | 1438 | 15–104 |
| seed 2, cut before | `d9bbc23` | 9 | 0 | 15 | 0.0 | 34.4 | 1357 / 2275 | 1692 | 80–98 |
| seed 2, cut before | `554f3cc` | 3 | 0 | 1 | 6.1 | 37.8 | 680 / 1902 | 1503 | 22–98 |
| seed 3, cut before | `554f3cc` | 0 | 0 | 0 | 21.3 | 34.2 | 636 / 1559 | 1141 | 12–109 |
| seed 3, cut before | `d9bbc23` | 10 | 2 | 26 | 0.0 | 28.5 | 1358 / 2227 | 1603 | 76–94 |
| seed 1 | `554f3cc` | 0 | 0 | 0 | 36.8 | 47.5 | 302 / 607 | 1317 | 91–113 |
| seed 4, 3.4 a second on both gateways, the first site lost | `554f3cc` | 0 | 3 | 0 | 14.5 | 40.9 | 402 / 1347 | 1268 | 102–114 |
| seed 1, cut before, other constants | `032702d` | 1 | 0 | 3 | 17.1 | 44.8 | 680 / 1676 | 1383 | 15–107 |
| seed 4, cut after 20 s | `554f3cc` | 0 | 0 | 2 | 17.2 | 38.5 | 423 / 1715 | 1430 | 13–107 |
| seed 4, cut after 20 s | `d9bbc23` | 0 | 2 | 24 | 0.0 | 39.7 | 1112 / 2024 | 1693 | 99–103 |
| seed 2, 3.4 a second | `d9bbc23` | 0 | 0 | 0 | 32.3 | 43.8 | 368 / 913 | 1042 | 82–105 |
| seed 2, 3.4 a second | `554f3cc` | 0 | 0 | 0 | 36.0 | 45.2 | 333 / 737 | 1264 | 93–98 |
| seed 3 | `d9bbc23` | 1 | 0 | 0 | 28.8 | 46.0 | 277 / 624 | 1203 | 106–110 |
| seed 3 | `554f3cc` | 0 | 0 | 0 | 36.8 | 47.4 | 277 / 624 | 1376 | 100–110 |
| seed 3, 1% of packets lost | `554f3cc` | 1 | 0 | 0 | 25.5 | 46.5 | 466 / 1290 | 1712 | 89–99 |
| seed 5, 3.4 a second on both gateways, the second site lost | `554f3cc` | 0 | 0 | 0 | 30.4 | 41.2 | 385 / 861 | 1208 | 89 |
| § seed 1 | `554f3cc` | 0 | 0 | 0 | 38.0 | 48.0 | 262 / 588 | 1442 | 104–111 |

¶ Our script restarted the gateway in the run's last second. That lost one run's result, which is why seed 1 was run again. It also caused one late
request in each of the second and fourth rows.

§ Meant to be `schedule=level:3`, but our script failed to set the key, and the manifests show the default policy. So there is still no fair run of that baseline.

With the first site lost, one request got only its preview. `d9bbc23` has an older planner too, so not every difference is the rule's.
