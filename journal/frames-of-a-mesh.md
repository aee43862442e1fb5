# Frames of a mesh of 100,000 leaves

## The problem

The goal is a headline of 40 dB on 100,000 leaves in 12 tiers. [The first version](drawing-any-box.md#the-main-job-on-a-mesh) had 12.5 dB on a very busy host, and 17.6 on eight cores of its own.
We expected the cure to be regions for subtrees, since only a leaf's three holders can draw it. **That guess was wrong.** The holders were evenly loaded (55% on average, 62% the busiest), and an overview had about 500 pieces, which their links and the gateway's could carry.

All runs here are the one of [the earlier figures](figures-before-0.6.0.md#frames-of-a-refined-mesh): 24 slowed holders that amount to 5.4 cores, two gateways and the catalog, on eight cores with AVX-512. Each starts with empty caches, and has 80 settled requests, so its headline is the mean of four frames.
Other work kept the host's other cores busy.

## The roofline

The pass that a frame showed needed 269 core-ms for its rays, or 50 ms of the fleet. But holders spent 1,430 core-ms on each frame. A profile of the first 15 s showed where:

| holders' time | before | after all the changes below |
|---|---|---|
| Casting rays and packing | 18% | 34% |
| Reading | 34%, half of it to begin and end steps | 10% |
| Decoding, and setting up the ray caster | 18% | 19% |
| Taking orders, and looking bricks up | 11% | 11% |
| The rest: results, TLS, and waking up | 19% | 26% |

The second column is of a whole run, before the last two changes, which touch only the gateway.

## What each change gained

| build | seed | headline, dB | under 30 dB | first picture, ms (median) | core-ms a frame: gateways, holders |
|---|---|---|---|---|---|
| Before (`c80aad92`) | 4 | 17.6 | 8.8% | 426 | 456, 1,529 |
| Many small bricks in a step (`1fc281b5`) | 4 | 32.5, and 28.8 | 1.2%, 2.5% | 318, 290 | 393, 1,356; 345, 1,206 |
| Thin shells in floats (`c0a3c4ae`) | 4 | 40.5 | none | 266 | 403, 1,310 |
| | 5 | 35.1 | 1.2% | 286 | 377, 1,096 |
| | 6 | 36.9 | none | 325 | 385, 1,105 |
| Two corrections to the score (`63106f46`) | 5 | 40.7 | none | 263 | 353, 1,135 |
| | 7 | 42.7 | none | 261 | 335, 1,104 |
| | 8 | **18.1**, and **32.3** | 5.0%, 1.2% | 374, 361 | 387, 1,190; 444, 1,188 |

The median was 48 dB in every run, and no frame was late or broke a promise. We looked at the frames of seeds 4 and 5 while designing, and not at 7 or 8. The holders' time falls little, because the planner spends what is saved on detail: leaves at levels 0 and 1 rose from 10% to about 20%.

**Small bricks.** Level 3 of a leaf is 280 bytes on disk. Each took a step of its own, with six calls for the processor's clock and an `open`, and was then cached both coded and decoded.
Worse, forecasts went by bytes alone, so reading 12,000 of them seemed free. Passes were planned, declined and lost, and their frames ended as sketches. Now [a step takes many](../docs/internals/bricks.md#small-bricks), and each brick has a fixed cost in the forecasts.

**Thin shells.** The two poor frames that were left were deep zooms, in which 7% of all leaves went to double precision, at 10 to 20 times the cost. Counting the reasons showed that every one failed the bound on drift along the longest ray.
We had planned to give each tier its own extent. By our arithmetic that would gain nothing, since twelve tiers would share the margin. [Summing the drift for each ray](other-fields.md#thin-shells-took-doubles) ended it.

**The score.** The worst frames were then overviews that the planner took to be nearly perfect: it expected a squared error of 0.3, and the truth was 34. A picture of the differences showed two causes.

- The survey's 48² rays meet most leaves once or never. One ray finds a leaf all seen or all hidden, and a leaf with none took its predecessor's. So leaves that showed through gaps stayed at level 3. Such a leaf now borrows up to a ray's worth from its neighbours.
- Level 3 of a leaf of 16³ reaches halfway into its neighbours. The score allowed for that only within a tier, but a mesh changes tier exactly at its shells. A nearly clear leaf beside one became a bright block.

These are true mean squared errors of the first fine pass, over all pixels, for three of the eight views that we tried, each drawn once. The cluster had two busy cores, so in some of the others the load decided the plan, and the 15.0 here had only a quarter of the rays.

| score | a cut overview | an overview | another |
|---|---|---|---|
| Before | 34.4 | 15.0 | 8.2 |
| With neighbours of other tiers | 18.2 | 3.2 | 3.3 |
| With borrowed rays | 19.4 | 8.5 | 4.0 |
| With both | 0.5 | 0.1 | 0.0 |

Borrowing three rays from four times as many neighbours did no better. The price is about half as many more leaves at level 0 in such views. Uniform datasets rank as before.

## What is left

**Seed 8 misses the goal, because sketches are still dear.** Three of its four worst frames came while two users dragged at once, on top of the usual load. That is about 20 views a second.
Sketches then took 1.2 s, and one request was refused. The fourth frame ended as its sketch in a burst of four overviews.

We blamed the gateways' loops, which go through every listed leaf several times for each pass. But a second run of that seed, with timings, had them only 23 and 33% busy during the drags. The holders used 4.2 of their 5.4 cores, and the headline was 32.3 dB.
One sketch of 58,580 leaves took 131 core-ms to read, decode and draw, in 1,419 tasks, whose orders and results come on top. So this fleet can carry few more than 20 such sketches a second, whatever else it gives up.
The way on is fewer tasks for each sketch, and less work for each leaf that a ray meets.

## What we did not build

Regions for subtrees would join one tier's leaves into a brick with holes. They would save the look-ups and most of the decoding, or at most a third of the holders' time.
But the ray caster joins blocks only if each is several rays wide, and in a sketch few are, so the work for each leaf that a ray meets would stay. The gateway would still list every leaf.
What they would add is more holders for each piece. That matters under faults, as the next section shows.

## Under faults

These runs had `--stragglers 2 --churn`, so two holders were ten times slower and up to two were dead. Every frame passed the checks of `dlvr verify`, and none was late.

| leaves | holders | headline, dB | median | under 30 dB | leaves missing |
|---|---|---|---|---|---|
| 5,000, in two timesteps, at 256² pixels | 9, on two busy cores | 12.8 | 48 | 22.5% | 1.0% |
| 100,000, with seed 9 | 24, as above | 39.0 | 48 | none | none |

An overview needs nearly every set of three holders. With four of nine holders dead or crawling, some set probably has no other. With 24 holders that is rare.

## The goals for meshes

| | before meshes | goal | now | |
|---|---|---|---|---|
| Loading 8 outputs of 5 fields and 4 million cells | 54 times yt's time to read them | under 2 times | 0.90 to 0.93 times | met |
| Loading one field of ten levels | days | under 5 s | 2.0 to 2.2 s | met |
| From the files to a first 1024² picture | 3 times as fast as yt | 30 times | 9 and 7 times | [yt's own start takes longer than that allows](loading-meshes.md#from-the-file-to-a-first-picture) |
| Mass and extremes | | yt's, to float32's rounding | within 2e-8 | met |
| Radial profiles | | the same | 5e-2 and 1e-3 | [yt's shells are the further from the exact ones](numbers-from-leaves.md#shells-differ-from-yts) |
| Bytes for each cell and copy | 4.6 to over 700,000 | under 12 | 4.2 and 22.4 | [repeated cells on thin levels](loading-meshes.md#bytes-for-each-cell) |
| The main job on 100,000 leaves | cannot load | 40 dB, none late | 40.7, 42.7, and 18.1 or 32.3 dB, none late | two drags at once, as above |

Where a cell has two figures, they are of the blast and of the core.
