# Separate machines, before fewer rays

dlvr has run on 100 and on 600 holders, each on its own virtual machine, with blocks of 256³ (64 MB). No run had a wrong pixel or broke the
order rule. **The promise of time was broken in 4 of 10 runs at ordinary load on 100 holders, by one frame each.** It was broken more often under
five times the load, and in every run below through a narrow link or on 600 holders.

## Figures

A cell has one value for each run. Late counts every request, drags and late refusals included. Refused and holed count settled requests, and so
do the qualities, in which a late or refused one is 0 dB. With 77 settled requests, the headline is the mean of the worst four.

| run | headline, dB | median, dB | late | refused | holed | first picture, ms (p95) |
|---|---|---|---|---|---|---|
| **100 holders**, commit `30c9f7b`, seeds 1048, 1201 and 1247: 77 settled requests, of 160 to 210 | | | | | | |
| cold, 500 MiB/s | 32.8, 32.6, 27.5 | 40.7, 40.2, 40.2 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 700, 860, 900 |
| cold, 150 MiB/s | 30.2, 20.9, 29.2 | 38.9, 39.3, 39.5 | 0, 1, 0 | 0, 0, 0 | 0, 0, 0 | 710, 650, 700 |
| warm | 25.7, 23.0, 25.7 | 41.8, 43.7, 42.5 | 1, 1, 1 | 0, 0, 0 | 0, 0, 0 | 770, 760, 670 |
| warm, five times the load (383 settled) | 6.1, 0.9, 0 | 36.1, 35.5, 36.6 | 0, 5, 4 | 14, 15, 16 | 0, 2, 4 | 830, 1400, 1410 |
| warm, the gateway on 100 Mbit/s | 0, 0, 0 | 20.9, 21.0, 21.7 | 8, 8, 12 | 20, 15, 7 | 3, 2, 5 | 2180, 2020, 2120 |
| warm, that link falls to 100 Mbit/s in mid-run (one stream broke) | 0 | 31.1 | 7 | 7 | 3 | 2040 |
| **100 holders**, the later commit `7a3b5d9`, seed 1122: 77 settled requests, of 100 | | | | | | |
| warm | 28.9 | 41.4 | 0 | 0 | 0 | 780 |
| warm, the gateway on 100 Mbit/s | 0 | 28.3 | 6 | 7 | 3 | 2200 |
| **600 holders**, the older commit `3479882`, not run since; seeds 1052, 1121 and 1136: 450 settled requests | | | | | | |
| cold, 500 MiB/s, `gateway.link_mbit = 350` | 12.3, 7.4, 20.7 | 40.9, 41.2, 42.5 | 4, 4, 1 | 3, 8, 1 | 9, 10, 6 | 1600, 1620, 1510 |
| cold, 150 MiB/s, likewise | 0, 0, 9.8 | 37.5, 37.0, 40.7 | 8, 17, 2 | 15, 19, 1 | 7, 17, 14 | 1870, 2010, 1940 |

The four late frames at ordinary load missed by 13 to 87 ms. About one send in a hundred stalls for 200 ms or more, and these frames left too near their deadline for that.
Without them, those runs' worst frames had 29 to 35 dB.

Loading 4096³ voxels on 100 holders took 4 minutes, and the coarse regions 1 more. Loading 8192³ on 600 took 4.5 and under 2, and its 2.2 TB take
2.8 TB of disk with all copies. Both had packets of 9,000 bytes, and no caps on the links.

## The bottleneck

At ordinary load no resource is full: from cold disks the median holder uses about 15% of its processor. The worst frames use little of the fleet, and end after one finer pass.

Under five times the load it is the gateway's link, which then carries 70 to 80 MB/s. On 100 Mbit/s the floors alone nearly fill it.

With 600 holders it is the gateway's machine. These machines' network is a tunnel that costs processor time for each packet. It chokes at about half of
what the gateway's probe measures, and finished frames then wait behind holders' answers.

- Give each gateway 1 Gbit/s.
- If frames are late while holders are idle, lower `gateway.link_mbit`, or use jumbo packets between holders and gateways.

## Method

| | 100 holders | 600 holders |
|---|---|---|
| sites | three, 40 to 80 ms apart | six, likewise |
| holders' links | 100 Mbit/s | a quarter at 50 Mbit/s, half at 100, a quarter at 200 |
| gateways, with 8 cores and 1 Gbit/s | one | one at each site |
| data: one timestep | 4096³ | 8192³ |
| users, for 45 s | 7, at 1.7 frames a second, at the gateway's site | 40, at 10 frames a second, with 30% close views. Five sixths are at their gateway's site. |

| term | meaning |
|---|---|
| holder | One AMD EPYC core, slowed 1 to 10 times, and 4 GiB. Like machines differ in speed by up to a factor of two. One in 20 is ten times slower still, and one in 600 is dead, each for 3 to 8 s. |
| cold | `holder.cache_mb = 25`, which is a timestep's share of 3 GB among 120. The page cache is dropped every second, and the disk is capped, with no seek time. |
| warm | `holder.cache_mb = 2500` and the page cache, after at least 10 s of other traffic. One or two holders' machines were gone for good in the rows "warm", in the falling link's, and in those of `7a3b5d9`. |

Packets have 1,500 bytes, and all connections use TLS. The machines were set up [as the manual says](../docs/operating/deploying.md#on-separate-machines), but without systemd.

```sh
dlvr synth $access --dataset nova --shape 4096 --block 256 --threads 1 --part I/100     # 100 parts, spread over the machines
python3 bench/sites/unsteady.py dlvr /etc/dlvr/holder/node.toml                         # in place of each holder
dlvr bench $access --dataset nova --synth nova --seconds 45 --users 7 --rate 1.7 --rtt-ms 80 --pixels 256 --check-pixels 8 \
  --seed S --part I/2 --log part-I.jsonl                                                # on each of two users' machines
python3 bench/sites/join_logs.py part-*.jsonl
```

Five times the load is `--users 35 --rate 8.5 --pixels 128`. Every answer's time and manifest were checked, and 8 pixels of every frame.
[The journal](real-machines.md) has the other runs, and what they showed.

Not tried: more than one timestep at full size, more than 600 holders, physical machines, spinning disks, and repair after a site is lost for good.
