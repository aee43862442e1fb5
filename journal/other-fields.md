# Other fields

## The problem

The scheduler was tuned on one supernova with four transfer functions. Thinner shells had 14 dB, and a narrow range and turbulence missed 38 dB too.
We expected the planner's trade of levels, rays and bits to be at fault. **The two largest causes lay elsewhere:** in the rule for doubles, and in where coarse levels are kept.

## The workloads

`bench/other_fields.py` makes six volumes of 512³, and runs `dlvr bench` on each for 30 s, with pictures of 512² and 30% close views. *Thin* is the supernova with shells five times as thin and as dense.

| fleet | holders | blocks | frames a second | |
|---|---|---|---|---|
| small | 75, slowed 12 to 120 times | 32³ | 10 | An eighth of the main job |
| large | 48, likewise | 128³ | 6 | |
| cold | 12, slowed 2 to 20 times | 128³ | 6 | Disks of 10 MB/s and 8 ms, 5 MB of cache, pictures of 256², and no close views. The script does not have it, since the disks were slowed from outside. |

Cells are headline / median in dB. **Each is one run of one seed,** straight after loading, on eight cores with AVX-512 that it shared with one or two other such runs. A headline is the mean of 9 or 15 frames, so one lost frame moves it by 3 dB.
The last column is `e13cbe9b`, which also has other changes of the same days, above all to the use of cached parts.

| fleet | field | 0.5.0 | `c80aad92`, with bits and parts | now |
|---|---|---|---|---|
| small | thin | 17.2 / 27.5* | 17.7 / 28.4 | **43.6** / 48 |
| small | filaments | 43.2 / 48 | 46.1 / 48 | **43.0** / 48 |
| small | turbulence | 25.9 / 48* | 41.1 / 48 | **48.0** / 48 |
| large | thin | 12.0 / 23.0 | 14.5 / 24.9 | **41.7** / 48 |
| large | filaments | 15.2 / 37.5 | 34.6 / 48 | **41.9** / 48 |
| large | narrow | 25.6 / 48 | 22.7 / 47.4 | 34.7 / 48 |
| cold | narrow | 21.7 / 43.1 | 23.2 / 42.4 | 21.9 / 41.6 |
| cold | signed | 21.3 / 40.1 | 28.2 / 42.5 | 33.8 / 48 |
| cold | holes | 20.2 / 35.5 | 32.8 / 47.8 | 31.0 / 48 |
| cold | turbulence | 11.1 / 29.0 | 32.5 and 27.2 / 48 | 21.5 / 45.7, and 33.6 / 48 |

Five of the ten reach the goal of 38 dB. None is worse than 0.5.0 beyond the noise, but two are no better.

\* Three small fleets at once are too many for eight cores, so these two are too low, by an unknown amount. Run like that, 0.5.0 had 18.5 dB for filaments, and today's build had 12 to 16 dB for all three, with late frames and refusals. The table's other runs of that fleet had room.
Close views look at the blocks that a build ranks highest, so they can differ between the columns.

## Thin shells took doubles

Milliseconds of one core for a whole frame at level 0 in blocks of 128³, from `kernel_bench --side 512 --image 512`. Usual shells take 100 to 170. Runs differ by up to a half.

| change, each added to those above | overview | zoom | inside |
|---|---|---|---|
| before | 3,285 | 5,364 | 4,130 |
| Drift is summed for each ray | 192 | 189 | 2,268 |
| Only the tubes around the eye's axes get the stricter rule | 200 | 233 | 1,833 |
| A steep spot takes only the rays that pass it | 188 | 185 | 99 |

**Drift.** Where a shell's opacity begins, rounding a sample changes that opacity by a large share. The rule took every ray to linger there for all of its length, and shells of ±3% failed it.
But the stretch that matters is only 1,000 last bits wide, and hardly any ray has a sample in it. The kernel now counts those samples for each ray, and draws a ray again if they could add over 1/2,000 of the alpha that the box gave it.
A budget by length was rejected on paper, since one such sample would exceed a small block's share. A test of each brick for plateaus would miss a ray that runs along a smooth field's contour.
With the count taken out, the test of a plateau is 100 levels off. 2,300 random frames of thin shells, down to 10⁻⁴ of their value wide, kept the margin.

**Tubes.** Near the axes through the eye, a hundredth of a pixel does not take a sample across its plane, so contrast counts for more. That holds within 3 to 10 voxels of an axis, but was applied to any block that the axis passed.
We expected this to cure views from inside, and it hardly helped. The rest was a steep spot beside or behind the eye, whose outline on the picture counted as all of it.

The gateway's forecast first gave a tube its width's share of a block. That was two to five times too high in a quarter of 50 views of thin shells, so it now takes the area's share.
An eye within 10⁻⁴ voxels of a plane of centres made every block strict, even if the plane lay outside the volume. One overview in 180 met that, took eight times as long, and had 18 dB. Now only the blocks on that plane are.

These changes took *thin* from 17.7 to 42.0 dB on the small fleet, and from 14.5 to 18.7 on the large one, before the last two.

Shells of ±0.6% that are 25 times as dense still take doubles in large blocks, for their density. The plain marcher now skips clear cells, which took an overview of them from 3,275 to 1,167 ms, and a zoom from 4,978 to 2,780. That is still 7 to 20 times the cost of floats.
The cure would be a check for each ray again, of the samples on a box's faces. It was not built.

## A volume of one region had three holders

With a narrow range, the large fleet's price stood at e¹⁶ while its holders were 17% busy. Three of them had 200 to 360 orders each, and no other had 30.
A volume of 4³ blocks is one region at level 1, and the coarser regions were left out because they were no larger. So those three drew every sketch. The price follows the busiest holders, and a higher price made passes coarser, which sent them to the same three.
Volumes from about 320³ on now keep all three sets of regions. That includes 1024³ in blocks of 256³, whose sketches had ten holders.

| large fleet, one loaded cluster each | narrow | thin |
|---|---|---|
| before | 22.5 / 40.8 | 24.9 / 48 |
| All sets of regions, and the estimate of bits below | 36.9 / 48 | 32.0 / 48 |
| that, but a region's piece is split when its holders have a queue (not kept) | 37.8 / 48 | 33.1 / 48 |
| Bits that hardly show are given up for cached parts, and the eye's plane | not run | 42.2 / 48 |

The third row is within the noise, and took 9 to 17% more of the holders' time. The first row's clusters had just been loaded, and the others' had been restarted.

## Bits that cost a view its holders

Three of the four worst frames of *thin* had taken 9 bits, to gain an expected dB above 47. The cache of parts has 6, so each block had three holders, one piece was late, and the frames ended at 13 to 20 dB.
A pass that pays and takes long now gives up bits that the cache lacks, if that adds an error of under 1.5. Of the last row's 10 dB, one such frame accounts for about 2.5, and the frame that the eye's plane had spoilt for as much. The rest may be noise, or other changes.

## The estimates

We drew 48 views of each field with fewer bits and at level 1. In wide views, level 1's mean error was within 3 dB of the estimate, but for opaque ones, which were up to 7 dB better. Close views of large blocks were up to 16 dB better, probably since they look at little of a block's structure.

Rounding was thought far too harmful in smooth fields. A ray that passes a whole step of the rounding is rounded up as much as down, so only the steps in which it turns back count now. Cells are expected less true dB.

| | before | now | with errors hidden by their own layer (not kept) |
|---|---|---|---|
| narrow, shells, 9 bits | −22 | −17 | −11 |
| filaments, shells, 4 bits | −3 | 0 | 0 |
| jet, shells, 4 bits | −4 to −10 | +1 to −5 | +3 to −2 |
| jet, opaque, 4 bits | −2 to −7 | +2 to −3 | **+6 to +11** |

So shells of the narrow field take 12 bits where they took 15, though 9 would give about 41 dB.

Large blocks that were expected to lose nothing lost most against their estimate, though they were in full view: the probes had missed their features. Each now gets 1% of the view's mean error.
Cells are true less expected error in dB, for plans that are expected to lose 3, as the 90th percentile and the most of about 30 views. They sum the true errors of single blocks, and no cluster has shown this change's gain.

| | thin | narrow | holes | effort that such a plan saves, for narrow |
|---|---|---|---|---|
| before | +3.0, +5.9 | +2.9, +5.2 | −0.6, +8.8 | 63% |
| **1% of the mean** | −1.4, +0.8 | +2.8, +5.0 | −0.6, +8.8 | 63% |
| No block is under 3% visible | +3.0, +5.2 | +1.1, +3.3 | −0.7, +8.5 | 51% |
| Parts are taken to be more alike | +3.0, +6.4 | +2.8, +5.4 | −0.6, +8.9 | 63% |

## What stands in the way

**Cold fields.** Their first seconds are the worst, since holders that have only read from the system's cache take their disks to be fast. Without the first 6 s, the signed field and the one with holes have 36.4 dB, and the narrow one 25.6.
The disks were busy for 42 to 70% of the time on average, and 30 to 40% of that was seeking. With 64 blocks on 12 holders, a view waits for its busiest disk long before the fleet's are full.

**A narrow range from cold disks has gained nothing.** Fifteen of its 18 worst frames are shells with 12 bits. It read 1.1 GB where 0.5.0 read 1.5, but with 6,500 seeks for 4,600, so the disks' time fell only from 190 to 163 s.
With 9 bits those frames would read less and still reach about 41 dB, but the estimate rules that out. Measuring the error of rounding on a picture would cure it.
On the large fleet, its four worst frames are such shells too, and the cache of parts is of no use to them if it has fewer bits. Their error at level 1 is also up to 5 dB more than expected.

**Edges of the data.** One zoom through the field with holes was expected at 44.5 dB and had 25.6, and another run had a miss of 15 dB. Both had fewer rays and blocks at level 3. We then drew 96 views of that field in blocks of 128³, without a cluster, and the same views of the same field with no gaps. Cells are expected less true dB: the mean, the most, and how many views were over 6.

| | levels that should reach 44 dB | half the rays | an eighth of them |
|---|---|---|---|
| no gaps | +0.3, +14.7, 11 | +0.1, +9.0, 3 | +0.6, +9.4, 1 |
| gaps | +1.4, +23.8, 14 | +2.1, +19.6, 10 | +2.1, +22.5, 7 |
| gaps, and a block with any counts as lying on an edge (not kept) | the same | +0.6, +15.9, 4 | +0.2, +16.0, 3 |

Our guess was that summaries miss how a gap moves with the level. It was wrong: their probes skip missing data as rays do, and levels are off by only 1 dB more on average.
Rays are the larger part. The edge of the data is a sharp line even in fog, and the estimate knows only the edges of the volume and the clip box.
The worst view of all was a zoom through an opaque layer, and had 20 dB with blocks of 32³ too, against 41 without gaps. A summary averages over probes of all directions, so it cannot tell that a view looks through a gap. We infer that this one did.
The third row halves the number of large misses, but gained only 1 dB of 6.6 on a supernova full of small gaps, and leaves the worst view. Measuring the error on a picture that has come back would cure this and the narrow range alike.

**The main job's worst frames are its first.** On the small fleet with the supernova and no close views, all 20 of the worst of 400 frames were sent in the first 4 s. The headline was 37.6 dB, and 45.2 without those seconds.
Every brick is then still to be read and decoded into fresh pages. That took 32 ms a frame beside 29 for the rays, on busy cores, which is about three times what a holder guesses before it has measured.
So the first frames bought full detail, were expected by 0.2 to 0.5 s and came at 1.7, and the next ones met a high price. Three seconds are 5% of a run of 60.
Decoding small bricks while the holders are idle, as far as the cache has room, should remove this. It would gain nothing for data that outgrows the caches, and was not built. Our one run on 600 holders was spoilt by a machine that ran out of memory.

Before this page's changes, the whole main job was timed in turn against 0.5.0, without AVX-512. Every median was 48 dB, and no frame was late or refused. The goal of 44 dB is missed by 5 to 10.

| seeds 30711 to 30713 | headline, dB | first picture, p95, ms | seconds that the cores waited for their host |
|---|---|---|---|
| `1649f911` | 31.7, 35.8, 32.1 | 279, 231, 291 | 13, 281, 262 |
| `c80aad92` | 38.7, 36.6, 33.8 | 240, 244, 239 | 29, 166, 87 |

An earlier build, `76c4a231`, once had 43.8 dB with AVX-512 at this load, and `d930ad68` had 31.6 at four times the load.
