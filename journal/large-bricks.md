# What large blocks cost, and what the planner made of it

With blocks of 32³ the main job had over 44 dB. With true blocks of 256³, close views on 48 holders had 21, and [600 machines](six-hundred-holders.md) 25 to 33.
Six faults showed only at that size. The runs of 48 holders below reused one loaded cluster, on 7 cores of a machine that other programs kept full. They steer, and prove little.

## Decoding went through memory four times

A profile of overviews, with caches of 25 MB, gave the decoder itself a sixth of the holders' time. The rest was a brick of 69 MB being zeroed, filled tile by tile, moved to make room for its borders, and read again to measure its cells.
Now a row of tiles (264 KB) is decoded, bordered and measured within the core's own cache, and copied out once. Rows with no tile are not measured.

`cold_bricks_bench` on ten blocks of a 1024³ supernova, in ms to decode one, three times in turn:

| transfer | whole | by rows |
|---|---|---|
| layers | 10.4, 6.6, 7.7 | 4.1, 4.8, 4.0 |
| opaque | 9.4, 8.0, 7.8 | 4.6, 4.5, 5.3 |
| fog | 36.1, 30.1, 25.6 | 12.7, 12.6, 14.3 |
| shells | 13.3, 8.9, 6.6 | 5.4, 4.6, 6.4 |

One core here writes about 10 GB/s, so the copy alone is 7 ms of fog's 13. The close views gained 1 dB at most (19.9 to 21.0 before, 21.8 after), since their hot bricks stay decoded.

| also tried | result |
|---|---|
| Stores that bypass the caches | 15 to 24 ms for fog, where `memcpy` had 16 to 20 |
| Five ways to prefetch the voxels of sparse rays | Nothing beyond the noise |
| Padding rows and planes, whose strides nearly divide 4 KB | Under 10% |
| Sampling from 4 KB only, to find the limit | Drawing fell from 23 to 8 ms at two voxels a pixel, and from 9 to 2 at four |

So drawing too is bound by one core's memory bandwidth, and not by its latency, as we had guessed. The next step would be to draw each part while it is still in the cache, which would save up to half again.
It needs a kernel whose steps can cross a part's faces, and a task that is not taken stripe by stripe. It was not built.

## The choice of cuts did not know of decoding

On 600 machines an overview of thin shells was forecast at 0.020 s of the fleet, and its cover came to 0.161. The planner then scaled the cost of *rays* by that ratio, and gave up rays that were nearly free.
With reading and decoding in the model, like plans are forecast at 0.11 to 0.16 and come to 0.15 to 0.19.

## Double precision

The gateway forecast that the eight central blocks would take doubles, with a chance of a half or more, from their range alone. Holders drew most of them in floats. Such passes took 0.07 to 0.2 of their forecast,
which taught the rates a low factor, and the next overview took seven times its own. The range now counts less in a large block, except at level 3: 21.9 to 24.1 dB.

Where a holder did take doubles, 5 to 9 of a block's 1,683 parts needed them, and the whole block was drawn 30 times slower. Now only the rays near such spots are. That was not timed by itself.

## A cancelled task made decoding seem slow

A task that was cancelled as it was decoded added its time to the holder's figure, and no bytes. A slow holder loses the race for every sketch that goes to two groups, and gets no other work to correct that by.
About 8% of the 600 got nothing for minutes after a restart. We found this by reading.

## One price, for the holders that are wanted

Sixteen hot blocks lie on a few of the 48 holders. The fleet's mean backlog was 0.11 s, against a target of 0.3, so prices stayed low while those few handed back 8% of all work.

| option | seed | headline, dB | simulator, 600 holders with small blocks: 10 and 40 frames a second |
|---|---|---|---|
| The mean backlog | 11; 13 | 21.8; 24.1 | 46.6; 31.7 |
| A base price of 8, not 4.3 | 11 | 28.7 | With `favour` 4 and `surge` 150: 44.0; 33.5 |
| A holder counts by its usual wait | 13 | 26.5 | 45.9; 31.7 |
| **By the square of that** | 13 | 28.6 | 45.6; 31.6 |

A price for each holder would spare the frames that do not need the hot ones. It was not built.

## The link that a machine sustains

Gateways on 600 machines probed 100 MB/s from a few holders, and took in 55 from hundreds. Beyond that, users' frames queued behind the holders' answers, and were late. The rule for choked links needs 500 ms, and forgets in 30 s.
Now a burst of 150 ms that queues lowers the figure for minutes. At four times the load, 76 late requests became none.
Allowed to fall to 0.3 of the peak (`96a2b559`), it settled at 35 MB/s, and cost about 1 dB at ordinary load. Stopped at a half, as in the final series, four times the load had 16 late again, on another seed.
A promise comes before a decibel, so the release has 0.3. **That combination has not run on 600 machines.** Twice the backlog on the link for the same price (`0e583c14`) gave 27.4 dB and two late frames, where the default had 33.0 and none.

## Injected slowdowns outlasted their end

What a slowed holder owed was slept off at the old factor, for up to minutes after `dlvr fault slow H 1`. That is mended, so stragglers in later runs are slightly milder than in earlier ones, and as the workloads mean them.

## What they cost elsewhere

The changes were compared together with the commit before them, `2ee9cbb9`, and not one by one. The two builds ran in turn, on fresh seeds.

| run | before: headline, dB | after | where |
|---|---|---|---|
| The main job, without AVX-512 | 31.7, 36.9, 36.0 | 40.7, 31.9, 39.2 (`34209366`) | A machine of its own. Its host took 513 and 623 s of processor from the last two runs after, and 130 and 272 before. The last run before lagged 57 ms. |
| Close views of large blocks | 19.4, 20.7 | 22.1, 24.9 (`cc633f24`) | 14 cores of a busy machine |
| Cold disks, blocks of 128³ | 28.3 | 28.1 (`2ef38caf`) | 10 such cores |
| 40 frames a second, 20 s from a cold start | 17.5, median 30.2 | 18.1, median 29.8 (`76c4a231`) | 24 such cores, on which the fleet measured only 5,000M of effort a second |

On those 24 cores a whole minute at that load gave 22.7 and 30.5 (`2ef38caf`), and on 14, beside another cluster's run, 9.2 with 68 holed frames.

## What still bounds close views

In two traced runs, the worst frames were thin shells and opaque views, which need nearly every ray at level 0. About half were planned too coarse, at a high price.
The others lost a central block, whose three holders were full or slowed, to a coarser level. One such block needs 0.5 to 0.8 s of all three.
Some [views from inside](views-from-inside.md) were also overpriced.

None of four rules gained more than the noise, so none was kept. The real runs shared their machine. The simulator had 64 blocks on 48 holders, and its figure is the mean of six seeds.

| rule | real headline, seeds 51 and 52, dB | simulated |
|---|---|---|
| None | 23.7 to 24.5; 23.4 to 26.5 | 20.8 |
| The price surges with the mean backlog, not that of the wanted holders | 20.3, beside a load; not run | 21.2 |
| A piece becomes urgent only if its harm is ten times its price | | 21.1 |
| A vital piece's late second try gets a backup one level coarser | | 21.1 |
| The last two | not run; 25.6 | |
| Those, and idle holders borrow whatever the price | 22.1; 24.0 | |

The noise was measured by accident: two builds that we took to differ were the same, `d95fe271`. Seeds 61 to 66 gave 23.8, 26.6, 24.8, 25.3, 32.8 and 23.9 dB once, and 25.5, 22.9, 26.1, 26.5, 31.2 and 24.9 the other time.

Clearing fresh pages took a fifth of the nodes' processor time in the first minute. Over nine tenths of that is on threads that do not draw, which keep hot bricks decoded in idle moments.
