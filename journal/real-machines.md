# What real machines taught

[The figures](../docs/separate-machines.md) come from a rehearsal on 25 virtual machines, then 612, and later 107. Every fault below had
passed all tests on one machine.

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

Given the fleet's measured speed it has the latencies within 20%, and the headline within 1 dB. It puts 25% of blocks at level 0, and
the real run 7%. The likely cause, untested, is that its summaries come from a volume of 512³, whose coarse levels lose far more than
those of 8192³: its median at level 3 is 16 dB, and the real one 28. No constant was fitted to close the gap.

On 100 holders its latencies were 31 to 46% too low, so the agreement on 600 may be luck. It again had too many blocks at level 0.

## Checking at full size

A run's pixels cost a core-hour. Fewer pixels bias the headline down, and separate seeds change the traffic's favourites. So
`dlvr bench --part` deals one plan's users among machines, and `--log` lets their results be joined. On 48 cores, at idle priority,
one run was checked during the next.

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
request in each of the second and fourth rows. The manual leaves that one out of its count, but not out of the headline.

§ Meant to be `schedule=level:3`, but our script failed to set the key, and the manifests show the default policy. So there is still no fair run of that baseline.

With the first site lost, one request got only its preview. `d9bbc23` has an older planner too, so not every difference is the rule's.
