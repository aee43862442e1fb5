# Fewer rays

## The problem

In 0.3.0, 27 of a run's 30 worst frames ended on their level-3 floor. With a ray for each pixel, that floor took 159 ms of a core for 19 dB. Level 1 with a
sixteenth of the rays took 105 ms for 31 dB. One density for all views is no cure: close views lose nothing at a sixteenth, and overviews of thin shells lose 20 dB at a quarter.

## What a grid loses

We drew 215 views of `nova`, `web` and `jet` with seven grids, and held each against its picture with every ray. Some mean squared errors of `nova` at level 0:

| view | voxels a pixel | level 1, as scored | 1/2 | 1/4 | 1/16 | 1/64 |
|---|---|---|---|---|---|---|
| overview, fog | 0.96 | 5.3 | 0.0 | 0.2 | 2.7 | 16 |
| overview, opaque | 0.85 | 177 | 22 | 57 | 250 | 773 |
| overview, shells | 0.90 | 387 | 92 | 137 | 242 | 373 |
| zoom, opaque | 0.29 | 160 | 0.8 | 2.8 | 20 | 97 |
| zoom, shells | 0.25 | 574 | 18 | 34 | 96 | 214 |

So the loss follows the score's errors and the pitch in voxels. Thin layers lose it sooner, and show by an error that grows little from level 1 to level 2.
[The model](figures-of-the-parts.md#fewer-rays) was fitted to the first three rows below. A miss is predicted over true error, with 0.7 added to each.

| volume, block, image | views | mean miss, dB | deviation | range |
|---|---|---|---|---|
| nova, 32, 1024 | 72 | +0.6 | 2.1 | −5.1 to +7.9 |
| web, 32, 1024 | 35 | +0.1 | 1.9 | −6.6 to +6.2 |
| web, 64, 256 | 36 | +0.1 | 2.6 | −10.5 to +11.4 |
| jet, 32, 1024 | 36 | +0.6 | 2.3 | −6.4 to +9.7 |
| nova, 256, 1024 | 36 | +1.0 | 3.2 | −8.7 to +8.8 |

That is with a weight of 0.015 for edges, where the code has 0.02. The worst misses are all in clipped views.

| option | result |
|---|---|
| Adding the errors of rays and levels | 0.27 dB too high, with a deviation of 0.48. As squares: 0.01 and 0.25 (chosen). |
| A third or fourth power for thinness | No better than the square |
| A factor that fades as the grid nears the pixels | The fit removed it. Even half of the rays miss most pixels' centres. |
| No term for the edges of a clip box | The fit removed that too, and it costs up to 0.4 dB of deviation. It stays, since a uniform cube would otherwise seem to need no rays. |
| Measuring the loss from a coarser picture that has come back | More exact, but it comes later: see [one-deadline](one-deadline.md#what-a-pictures-rays-lose-measured) |

### At 4096³

That model [set the headline on 100 machines](hundred-holders.md). It was 6 dB too hopeful for thin shells at half to an eighth of the rays, and up to 14 dB for overviews at 64² rays.
A finer volume resolves its shells, so level 1 loses little, but their outlines are as sharp as ever. And every term had levelled off by a pitch of 20 voxels, where a sketch has 60.

The new fit has 264 views of the three volumes with every grid, 80 of `nova` at 4096³ with three grids each on 300 pixels, and the frames of 300 requests from those machines.
A hopeful miss counts 1.6 times. Cells are the mean miss in dB, its deviation, and its 2nd percentile.

| volume, block, image | before | now | fitted without 4096³ |
|---|---|---|---|
| nova 1024³, 32, 1024 | +1.2 ± 2.3, −3 | +0.7 ± 2.4, −4 | +0.6 ± 2.3, −4 |
| nova 1024³, 256, 1024 | +1.8 ± 3.5, −4 | +1.7 ± 3.2, −2 | +1.5 ± 3.1, −2 |
| nova 1024³, 128, 256 | +1.2 ± 2.6, −3 | +1.3 ± 2.5, −3 | +1.0 ± 2.5, −3 |
| web 512³, 32, 512 | −0.4 ± 1.7, −4 | −0.3 ± 1.6, −3 | −0.5 ± 1.4, −3 |
| web 1024³, 128, 256 | −0.4 ± 2.2, −5 | +0.3 ± 1.5, −3 | −0.1 ± 1.5, −3 |
| jet 512³, 32, 512 | −0.2 ± 2.4, −7 | +0.4 ± 1.7, −3 | +0.2 ± 1.8, −4 |
| jet 1024³, 128, 256 | −0.6 ± 2.9, −7 | +0.3 ± 2.5, −4 | 0.0 ± 2.5, −5 |
| nova 4096³, 256, 1024 | −2.5 ± 4.2, −13 | +0.3 ± 2.0, −4 | −0.6 ± 2.0, −5 |
| its recorded first frames | −3.4 ± 3.8, −11 | +0.5 ± 1.8, −3 | −0.8 ± 1.9, −5 |
| its shells at grids 1 to 3, mean | −6.0 | −1.5 | −2.2 |

The last column shows that the form carries to a volume four times as fine, so we expect it to hold at 8192³, which was not measured. Close views at 1024³ get no more rays than before:
the sparsest grid within an error of 1, 4 and 16 is on average 3.5, 4.8 and 6.2, where it was 3.0, 4.5 and 6.1.

| option | result |
|---|---|
| New numbers for the old terms | Cures the sketches, but not the shells, and close views get more rays. |
| A term for large shapes, from the errors of level 3 and of a missing block | Cures the sketches (chosen). Either error alone is a little worse. |
| Thinness from ratios of the levels' errors, in a dozen forms | Shells stay 5.6 to 6.5 dB off. At 4096³ those ratios are much like fog's. |
| Thinness as the clear share of the cells that hold opacity | 0.76 to 0.92 for shells in all eight volumes, and at most 0.67 for the other set functions (chosen). Level 1's term then fitted to nothing, and went. |

## The choice of a grid

Nine grids halve the rays each time, and the three cuts fill the gaps between them. The planner searches the cuts for each grid, until one's error at level 0 alone is worse than the best so far.
A block keeps only its pitch, and its effort is scaled by that of a usual block. Keeping every grid's figures would have made a ranking four times as large.

A plan that is late lowers the cuts of its own grid and denser ones, so that the next trial can give up rays in their place. After three trials it lowers them for all, since a stalled holder is late with any grid.

## What each step gains

In the simulator, with 20 s of seed 1. Its qualities are the score's own, so it cannot see a miss. Cells are headline / median in dB, and the first picture's 95th percentile.

| step | 4.5e8 effort a core | 1.7e8 |
|---|---|---|
| before | 42.0 / 48, 386 ms | 15.9 / 27.1, 746 ms |
| finer passes choose their rays, `c1d2618` | 42.0 / 48, 316 ms | 27.7 / 40.2, 684 ms |
| the floor has few rays, `2fffd57` | | 36.6 / 43.2, 234 ms |

Giving up a pass for the cost of its backups then changed no figure at 10 or 40 frames a second, and was deleted.

The base price, as the simulator's headlines on seeds 1 to 4:

| logarithm | 3e8 effort a core | 1.7e8 | its medians |
|---|---|---|---|
| 7.5, as before | 38.9, 40.9, 38.4, 40.9 | 36.6, 35.4, 32.6, 35.0 | 42 to 44 |
| 6 | 42.9, 42.8, 40.9, 43.7 | 33.7, 38.9, 32.6, 38.8 | 45 to 47 |
| 4.5 | 46.0, 45.5, 44.2, 46.3 | 32.7, 34.5, 31.8, 37.4 | 48 |

We took 5 (`a40855e`). On real processes with AVX-512, seed 601 went from 39.9 to 46.6 dB by that alone, in one run each.

### Real processes, in turn

`collaboratory` on 32 cores without AVX-512. The machine's host was often overloaded, so each cell also has the seconds that its cores waited for it. Over about 500, a run mostly measures that.

| seed | `9851830`: every ray | `c1d2618`: finer passes choose |
|---|---|---|
| 10211 | 0 / 0, 49% refused, 253 violations (885 s) | 0 / 14.6, 21% refused, 80 violations (1,511 s) |
| 10212 | 14.3 / 29.6 (6 s) | 0 / 32.9, 8% refused, one late refusal (1,569 s) |
| 10213 | 17.8 / 35.2 (404 s) | 31.2 / 46.0 (1,124 s) |

The median rose in every pair, though the newer commit waited longer in each. The headlines decide nothing.

| seed | `891bdf6`: finer passes choose | `a40855e`: a floor of few rays, and the lower price |
|---|---|---|
| 10311 | 30.4 / 44.8 (3 s) | 44.6 / 48 (40 s) |
| 10312 | 34.6 / 44.7 (43 s) | 45.4 / 48 (22 s) |
| 10313 | 31.5 / 44.4 (710 s) | 45.1 / 48 (41 s) |

Those six had no violation and no refusal. First pictures went from 672 to 733 ms to 285 to 303, and holders from 14.6 cores to 12.1. The left column is also the best measure of the step
before: undisturbed runs with every ray had 14 to 18 dB, on other seeds. The floor and the price were not compared apart on these machines.

## What is left

- **The first seconds.** Seven of the ten worst frames of seed 10413 (41.1 dB) were sent in its first 3 s, on a cluster that had just restarted. The other three each lost one cube of eight blocks.
- **Forty frames a second.** With 22 cores of nodes and the recorder on 32, gateways wait for a processor, and frames that end at their deadline are late. 0.3.0 had none late, since it refused 12%, and kept
  more time than [a true `timeout`](true-timeouts.md) allows. We have not traced which matters. One gateway's loop used 45% of a core, a fifth of it in reviewing every slot every 15 ms.
- **Large blocks in close views** leave 9% of the frames under 30 dB. Not traced.

## For comparison: 0.3.0

0.2.0 and 0.3.0 ran in turn on an idle virtual AMD EPYC of 32 cores with AVX-512. A cell has a value for each of the fresh seeds 8311 to 8313, and the last row is the first seed alone. No run broke a promise.

| frames a second | release | refused | headline, dB | median, dB | first picture, ms (p95) | loading, s |
|---|---|---|---|---|---|---|
| 10 | 0.2.0 | 0, 0, 0 | 38.0, 34.6, 25.6 | 48.0, 47.7, 42.6 | 634, 959, 1,772 | 91, 91, 103 |
| 10 | 0.3.0 | 0, 0, 0.2% | 25.6, 20.8, 13.1 | 44.2, 44.0, 36.5 | 707, 822, 1,057 | 108, 81, 151 |
| 40 | 0.3.0 | 12% | 0 | 20.0 | 1,331 | |

So 0.3.0's worst frames are coarser. Every frame now has a floor to fall back on, which costs about 5 dB in the simulator. The rest is not traced.
