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
[The model](../docs/score.md#fewer-rays) was fitted to the first three rows below. A miss is predicted over true error, with 0.7 added to each.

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
| Measuring the loss from a coarser picture that has come back | Not built yet |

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
