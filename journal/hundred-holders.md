# Fewer rays on 100 separate machines

## The question

One machine has no real links and no cold disks, and its blocks are small. [The last runs on separate machines](real-machines.md) were of a frame path with a ray for each pixel.

Do the promises hold with links of 100 Mbit/s, round trips between six sites, a gateway at each site, and blocks of 64 MB on cold disks of 500 and of 150 MiB/s, under
the target's traffic for each holder, with its stragglers and churn? Nothing may be late, refused or holed without a cause. A checker that shares no code with dlvr's renderer is the judge.

4096³ voxels on 100 holders give each 123 copies of blocks, where the target has 164. So that is the smallest fleet that answers it with whole sites and true blocks.

## The answer

**The promises hold, and the headline is missed in five of the last seven runs at ordinary load.** After the frame path was rewritten, none of 17 runs had a late, refused or holed frame, a wrong pixel, a broken order or a false accusation.
The medians and the first picture meet their aims, which are set for 600 holders and 8192³. The aims for the headline are 36 dB at 500 MiB/s, 32 at 150, 25 at four times the load and 28 with a site lost.

A cell has a value for each seed. With 100 settled requests the headline is the mean of five frames, so 3 dB between two runs means little.

| commit | disks, seeds | headline, dB | median, dB | first picture, ms (p95) | drag gap, ms (p95) | late |
|---|---|---|---|---|---|---|
| `824b813`: fewer rays | 500 MiB/s, 3701 to 3703 | 24.6, 28.4, 28.0 | 47.3, 48, 48 | 1,696, 1,950, 1,961 | 271, 3,447, 268 | **1**, 0, 0 |
| | 150 MiB/s, the same | 33.1, 27.1, 29.3 | 44.6, 44.2, 43.4 | 1,535, 1,750, 1,716 | 240, 3,126, 207 | 0, 0, 0 |
| | four times the load, 3704 | 29.6 | 43.2 | 1,773 | 2,677 | 0 |
| | a site lost, 3705 | 34.5 | 48 | 1,932 | 274 | 0 |
| `f12d909`: the rewritten path | 500 MiB/s | 29.3, 28.8, 29.0 | 46.9, 47.5, 47.6 | 1,263, 1,199, 1,308 | 194, 2,459, 229 | 0, 0, 0 |
| | 150 MiB/s, two seeds | 28.9, 31.8 | 44.3, 44.4 | 1,503, 1,711 | 189, 3,249 | 0, 0 |
| that, with `7afd7e9` and `6f68605`: no read-ahead, and a new model of rays | 500 MiB/s | 32.4, 28.8, 31.3 | 47.4, 46.1, 47.1 | 301, 276, 339 | 240, 219, 211 | 0, 0, 0 |
| **`06ce88b`**: later recovery and prices | 500 MiB/s, 3701 to 3703 and 3711 | **30.6, 34.2, 33.0, 38.8** | 48, 48, 48, 48 | 337, 279, 346, 307 | 230, 214, 174, 225 | 0, 0, 0, 0 |
| | 150 MiB/s, 3701 to 3703 | **29.7, 35.1, 29.7** | 47.8, 48, 47.8 | 314, 267, 331 | 231, 192, 197 | 0, 0, 0 |
| | four times the load, 3704 | **30.0** | 42.3 | 355 | 236 | 0 |
| | a site lost, 3705 | **39.0** | 48 | 281 | 184 | 0 |

The model of rays was fitted partly to the first commit's frames of seeds 3701 to 3703. Seed 3711 is fresh. The lost site took 33 requests with its gateway each time,
10 of them settled. They are counted apart, since the checker's users do not leave a silent gateway. Each commit's runs followed one another, and did not alternate with another's.

## What the worst frames waited for

Not links, and not gateways. A holder sent 0.2 to 0.3 MB/s of its 12.5, and a gateway took 0.1 to 0.3 cores and 2 to 5 MB/s. Holders used 35 to 50% of their speed, and drawing was under half of that.
The rest is reading, decoding and upkeep: a settled frame reads 2 to 4 GB of coded tiles.

| cause | evidence | since |
|---|---|---|
| The model of rays was too hopeful | Eight of the ten worst frames of two runs lost more to rays than to levels. Three of 30 to 31 dB would have had 48 with every ray. One first frame in seven did not count as a picture. | [Fitted again](fewer-rays.md#at-4096³) |
| The kernel read ahead | Disks delivered 1.8 times the bytes that holders asked for. These machines read 8 MB ahead, where Linux's default is 128 KB, so others will gain less. | `POSIX_FADV_RANDOM`: 0.93 times |
| A pass was lost for a few tasks | Frames of 20 to 23 dB fell back with 1 of 298, 18 of 759 and 19 of 2,302 tasks open. | The rewrite keeps such a pass. Four late pieces of 254 still left one frame at 26 dB. |
| A send stalled | 9 of 2,859 sends took 194 to 274 ms, where the median is 6. One made the late frame, which had left after 1,988 ms. After another the gateway sent a level-3 draft, though a finer picture was ready 535 ms early. | The whole allowance is kept after composing. Six of 5,903 took over 150 ms, and none was late. |
| A pass is given up | In three of the worst frames, at 760 to 860 ms, with over half its pieces open. The next had a sixtieth of its effort or less, or no picture came of it. They ended at 1,600 ms with 20 to 27 dB. | Open |
| Bursts | Overviews of thin shells among seven to ten frames in 3 s. A tenth of the holders are then at 90% of their processor or of a 150 MiB/s disk. | Open. The fleet's mean is under 80% even then. |

Eight of the first nine stalls had no retransmission, and five came 10 to 12 s after their stream had opened. That fits BBR's probe of the round trip, which lasts 200 ms and comes every 10 s. We did not run another congestion control to prove it.

We had expected slow disks to lower the headline. They did not: where disks bind, the planner buys every ray, which hid the model's error.

The two fixes went in together. At 500 MiB/s disks seldom bind, so the first picture and 0 to 3 dB are probably the model's. At 150 MiB/s the medians rose by 3.5 dB, in a commit that also changed recovery and prices.

## Method

| | |
|---|---|
| holders | 100 machines of one core and 4 GiB, slowed 1 to 10 times, on 100 Mbit/s. Five are ten times slower at any moment. One is killed or restarted every 3 s, which is six times the target's rate for each holder. |
| processors | The first commit ran on AMD EPYC of family 26, and the others on family 25, all with AVX-512. Unslowed, holders measured 310 to 560 million of effort a second (median 430) on the first, and 240 to 530 (median 430) on the second, at 500 MiB/s. Hosts took up to a fifth of a holder's time, and up to 3 of a gateway's 8 cores. |
| sites | Six, 40 to 80 ms apart, each with a gateway of 8 cores on 1 Gbit/s. Packets have 1,500 bytes, and pass through tunnels. Every connection has TLS and BBR. |
| cold | `holder.cache_mb = 25`, and the page cache is dropped every second. Disks have no seek time, and about 10 MB pass a cap at once, which flatters. |
| traffic | 60 s of 7 users at 1.67 settled frames a second, with drags, at 1024². They are on one machine, a few milliseconds from every gateway. Four times the load is 27 users. A lost site is cut off silently after 20 s. |
| loading | `dlvr synth --part` on every machine before the caps: under 4.5 minutes, and one more for the regions. |

No machine holds 275 GB of truth, and a run's frames take 190 MB. So the recorder keeps each frame's manifest and the 300 pixels that will be checked, in 2.4 MB. The reference renderer takes levels 0 and 1 from
the formula of `dlvr synth` at each sample, and levels 2 and 3 from tables. With another volume's formula it finds wrong pixels, as it should. A run is checked in four core-minutes, after its machines have gone. In all the machines took 150 core-hours.

**Not shown:** 600 peers for a gateway, a gateway's full load (each had a sixth, or two thirds at four times the load), 8 voxels a pixel, seeks, more than one timestep, uploads, read-back after faults, and whole pictures.
