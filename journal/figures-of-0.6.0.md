# 0.6.0 against 0.5.0

[The manual](../docs/benchmarks.md) has the figures of 0.6.0, and describes the workloads. Here they stand beside those of 0.5.0 (`1649f911`). The new build is `576a8541`, or `219e1055`, which has the same program.

## In turn on 32 cores

The two builds took turns on the same fresh seeds, alone on a virtual machine without AVX-512. No run broke a promise. The last column is how long the virtual cores, all together, waited for their host during a run of about five minutes.

| workload, seeds | build | headline, dB | median, dB | first picture, ms (p95) | gap in a drag, ms (p95) | refused | waited, s |
|---|---|---|---|---|---|---|---|
| Main, 40811–40813 | 0.5.0 | 33.2, 36.4, 27.8 | 48, 48, 46.2 | 264, 246, 302 | 194, 173, 199 | none | 11, 203, 685 |
| | 0.6.0 | 41.8, **22.0**, 32.3 | 48, 48, 47.2 | 220, 395, 288 | 163, 185, 177 | none | 9, 260, 513 |
| Busy, 40821–40823 | 0.5.0 | 18.7, 22.2, 21.1 | 28.3, 28.8, 27.9 | 427, 391, 369 | 263, 259, 248 | none | 20, 12, 35 |
| | 0.6.0 | 24.4, 21.8, 23.4 | 32.3, 31.7, 31.8 | 390, 470, 408 | 268, 291, 264 | none | 5, 44, 75 |
| Crowd, 40831–40833 | 0.5.0 | 13.5, 14.6, 17.7 | 20.3, 21.1, 23.1 | 630, 600, 503 | 527, 486, 391 | none | 556, 15, 19 |
| | 0.6.0 | 17.3, 18.3, 17.9 | 23.5, 24.2, 24.1 | 565, 457, 502 | 401, 302, 324 | none | 9, 27, 145 |
| Thin links, 30741–30743 | 0.5.0 | 17.1, 19.3, 14.4 | 36.3, 37.4, 36.1 | 512, 515, 1,311 | | 0.8 to 1.8% | 7, 5, 17 |
| | 0.6.0 | 23.4, 21.8, 22.8 | 41.0, 39.6, 40.5 | 582, 623, 645 | 354, 345, 294 | none | 15, 23, 15 |

**These runs of Main show no gain.** The pairs differ by +8.6, −14.4 and +4.5 dB, and only the first had a calm host. In the run of 22.0 dB, 4% of the frames were under 30 dB. We did not get its frames, so the cause is not known.
An [earlier build](other-fields.md#what-stands-in-the-way) gained 7.0, 0.7 and 1.6 dB on other seeds.

Busy's median gains 2.9 to 4.0 dB, and its share of frames under 30 dB falls from 66–78% to 23–34%. Its headline differs by +5.7, −0.4 and +2.4 dB, which is within the spread of one build.
Its gaps are longer in all three pairs, and its first pictures later in two. Holders use about 1.1 cores more. [The roofline](feedback-in-a-crowd.md#the-goals-against-the-roofline) shows what stands in the way of its aims.

Crowd ran at `d4637c40`, which adds only changes to the viewer, commands and messages. Its headline, median and gaps are better in all three pairs, but the headline's gain of 0.2 to 3.8 dB is within the spread of the old build. The first pair flatters, since the old build's host was busy.

Thin links gain 2.5 to 8.4 dB, and no longer refuse frames. Their first pictures came 70 to 110 ms later in two pairs of three.

## On eight cores

These had AVX-512, and other work kept the machine's other 24 cores busy. The waits are those of all 32, and include the loading where there was one.

| workload, seeds | build | headline, dB | without the first 10 s | median, dB | first picture, ms (median; p95) | waited, s |
|---|---|---|---|---|---|---|
| Archive, 41041–41042 | 0.5.0 | 23.9, 25.9 | 29.0, 27.5 | 42.6, 39.2 | 21, 21; 83, 78 | 12, 0 |
| Archive, 41041–41043 | 0.6.0 | 43.4, 43.7, 46.0 | 46.4, 45.8, 47.6 | 48, 48, 48 | 20, 17, 23; 66, 56, 78 | 558, 1, 57 |
| 41042 again, with the timing log | 0.6.0 | 42.2 | 44.8 | 48 | 22; 78 | 36 |
| Large blocks, 41021–41023 | 0.6.0 | 40.3, 39.3, 33.8 | 41.9, 43.1, 36.4 | 48, 48, 48 | 46, 40, 65; 114, 113, 128 | 251, 78, 244 |
| 41024, with limits on memory | 0.6.0 | 37.0 | 39.9 | 48 | 67; 137 | 604 |

The builds ran one after the other, not in turn, since only one loaded cluster fitted in memory. For Archive, 0.6.0 read 5.3 to 5.5 GB with 29,000 seeks, and 0.5.0 read 28 GB with 103,000.

Large blocks had [44.6 to 45.4 dB](cache-of-parts.md) on eight cores at `48cf2893`, with other seeds and other holders' speeds, and [37.0 to 43.7](cache-of-parts.md#in-turn-against-050) on a machine of their own, where 0.5.0 had 20.5 to 24.1.
These runs are 5 to 11 dB below the first of those. We did not run that build beside them, so the host, the seeds and the code are not told apart.

### The archive's first picture

[An earlier comparison](fewer-bits.md#in-turn-against-050) had first pictures of 87 to 130 ms, against 69 to 102 for 0.5.0. **The delay did not show here:** on the same two seeds, 0.6.0 was 18 and 23 ms sooner.
One seed gave 56 and 78 ms in two runs, of which the second kept a timing log. That is as much as the builds differ.

0.5.0 has no timing log, so only 0.6.0's first pictures could be taken apart. Each is a sketch of one piece, which goes to two holders: one in the gateway's group, and one 40 ms away. These are means, for the holder that answered first.

| milliseconds | the middle half of 603 frames | the slowest 5% |
|---|---|---|
| Ranking, at the gateway | 5 | 8 |
| The round trip | 0.5 | 25 |
| Waiting while the holder draws or decodes for other frames | 2 | 26 |
| Waiting for the disk | 0 | 4 |
| Decoding and drawing the sketch | 9 | 23 |
| Making the PNG | 3 | 4 |
| All | 22 | 93 |

We had guessed that a sketch's region drops out of the small cache. **That was wrong:** 2% of all sketches read anything, and 6% of the slowest.
The slow ones are those whose near holder was slow or busy, so that in 61% of them the far one answered first. Of their 26 ms of waiting, 20 were for steps of finer passes that had already begun.

So the 95th percentile follows the processors, and not the disks. In the earlier comparison's two worst pairs, the new build's cores had waited 17 and 5 times as long for their host as the old one's, which probably explains them.
Its calm pair differed by 18 ms. That was another commit, without AVX-512, and was not repeated.

## A cold block

Both builds' `cold_bricks_bench` drew the same 16 blocks of 8192³, for the same overviews, in turn. The older one needed a few lines changed to take those blocks and that size.
It leaves out reading and checksums, so the table does too. Cells are milliseconds of decoding and drawing at level 0, as medians of three runs.

| | 0.5.0 | 0.6.0 with 4 bits | as a share | with every bit | reading and checking 4 bits; every bit |
|---|---|---|---|---|---|
| An opaque core | 3.8 | 0.4 | 0.10 | 0.7 | 0.2; 0.4 |
| Thin shells | 8.6 | 1.2 | 0.13 | 2.2 | 0.3; 0.8 |
| Translucent layers | 7.6 | 3.1 | **0.40** | 6.6 | 0.6; 2.3 |
| Fog | 18.6 | 10.3 | **0.56** | **30.9** | 1.6; 12.5 |

The aim was a quarter. These shares are worse than the 0.19 to 0.31 of [the first measurement](cold-bricks.md#what-each-change-gained), which was of another processor and counted reading.
Reading is what fell most, so leaving it out flatters 0.5.0, and so does that benchmark's reuse of one brick's memory. Fog with every bit is slower than it was. With AVX2 alone, one run gave times within those of the three.

## A longer load

[A load of one timestep](passing-blocks-on.md) used 45% of the loader's link, and 86% in its middle. We took its start and end to be paid once for a load. **They are paid again and again:** four timesteps used 58% and 55%, in 144 and 152 s.

| seconds | 0 to 19 | 19 to 54 | 54 to 79 | 79 to 95 | 95 to 112 | 112 to 132 | 132 to the end |
|---|---|---|---|---|---|---|---|
| MB/s of copies that arrived, in the first run | 115 | 346 | 95 | 314 | 121 | 292 | 46 |

The link allows 375. The second run had the same pauses, with its file in memory. They came when two and three timesteps' worth of copies had arrived.
The loader keeps at most two timesteps open (`kMostOpenTimesteps`). One stays open until its slowest copy is made, its file has been read a second time, and its last block has followed. Here a timestep needs the link for only 21 s, so the next runs dry first.
That cause is read from the code and the course, and was not tested by raising the limit. A timestep of 8192³ has 512 times the blocks, but its second reading grows with it, and nothing is committed meanwhile.

A loader's core made 98 and 100 MB/s, where it had made 149 for three holders without caps. That setting was not run again.

## Against OSPRay and yt

OSPRay's ratio was 7.1 in the geometric mean, and had been [7.5](cold-bricks.md#full-detail-against-ospray). Each is one run on a busy machine.

The run of `bench/reductions.py` was stopped after ten minutes, before its two expressions of 512³. At 256³ yt's five calls of `a * b**2 / 2` took 140 to 776 ms, so that ratio of 18 is luck: against its best call it is 5.
yt drew the core of `bench/meshes.py` in 5.9 s, where it had taken 17.4. We do not know why.
