# Who gets the fleet's time

[previews.md](previews.md) has the later finding that these prices were far too high.

## The problem

The headline is the worst 5% of frames, and views differ enormously. At 1024² a fog zoom reaches 33 dB between levels 3 and
2, while a thin-shell zoom is at 15 dB at level 3 and under 28 dB unless its nearest blocks are at level 0. Six gateways
plan without talking to each other. Something has to tell each of them how much a frame may take.

## What was built

A frame minimises its expected error plus a price times its effort. The sum splits into one term for each of the three
cuts, so one pass over 256 prefix sums finds them. The price comes from the holders' backlog, which all gateways see alike.

Real runs of `collaboratory`, seed 1, first 25 or 30 s, on a machine that had other work. Each is one run, and other fixes
went in between the rows, so they tell the story and not the size of each effect.

| price | headline | median | what the worst frames showed |
|---|---|---|---|
| `exp(25 × pressure)` (`7ad83f1`) | 17.6 | 40.0 | Easy views got 45–48 dB, and filled the holders that hard views needed. |
| `exp(60 × pressure)`, and at once in a burst (`93c2208`) | 23.2 | 39.6 | A frame that met a burst paid up to a million, and stayed near level 3. |
| the same, but a frame pays less by its error to the power 1.5, and urgent work avoids holders with a queue | 27.6 | 44.3 | Nearly all came from the first 1.5 s, where seven close views meet. |
| a burst raises the price only by a cube (`aa5274b`) | 29.2 | 40.4 | The same burst on cold caches, and single blocks beside the camera. |

Around today's values the result is flat. Simulated, 30 s, seeds 1 and 2, in expected dB:

| policy | headline | median | holders busy |
|---|---|---|---|
| default (steepness 60, favour 1.5) | 36.5, 35.6 | 48.0, 47.5 | 56% |
| steepness 35 | 36.2, 38.1 | 48.0, 47.7 | 57% |
| steepness 100 | 36.1, 38.2 | 46.2, 46.1 | 55% |
| favour 0 | 35.0, 37.1 | 48.0, 48.0 | 67% |
| favour 2.5 | 35.3, 37.2 | 43.8, 43.7 | 53% |

The default's 35.6 has one frame with a missing block, which the simulator counts as 0 dB. So the differences are noise, and
the values were left where the real runs had put them.

## Planning once, or in waves

| simulated, seed 1 | headline | median | first picture, p95 |
|---|---|---|---|
| once, with a floor only where it is cheap (chosen) | 36.5 | 48.0 | 1,608 ms |
| once, with the floor always beside it | 30.9 | 43.1 | 951 ms |
| two waves: the floor, then a fresh plan (`85399ee`) | 18.5 | 40.3 | 1,083 ms |

The second wave knows the load better, but begins 400 ms or more later, and the heaviest blocks need the whole limit on
their three holders. More waves were not built: each draws blocks again, and level 1 costs three quarters of level 0 on
thin shells. What waves promise, adapting to other gateways without being told, comes instead from holders handing work
back within a round trip.

## Wrong guesses

- That the fleet's total would bind. It runs at about 60%. The worst frames are lost on a few dozen hot holders.
- That one exponential could serve both lasting load and bursts. It made the frames that arrived last pay for all.
- That a lone user would pay nothing by itself. Their own last frame raised the usual backlog, and an idle cluster left
  half of the blocks at level 3. The price now counts only if frames find other work under way when they arrive.
- That 2.5% of the blocks was enough room for hopeful tries. In an inside view that is three cubes, all at the head of the
  ranking, so one too many moved the level-0 cut to the first block.

## A search over all constants

Fourteen constants of the price were moved together, by paired random perturbations on new seeds, for the sum of four simulated clusters. A fifteenth
that did nothing was the control. It wandered by a factor of 1.8, so only large moves mean anything. The search lowered the lasting price, and
raised that of a burst.

| headline and median, eight other seeds | 3e8 a core | 1.5e8 | 300 Mbit/s |
|---|---|---|---|
| before | 39.5, 48 | 22.2, 35.3 | 36.5, 48 |
| after 13 steps | 43.1, 48 | 21.6, 38.6 | 40.6, 48 |
| after 30 | 44.0, 48 | 20.6, 39.0 | 40.8, 48 |

Today's values are those of step 13, with a steepness of 40 and not 33, and `preview:30`. That gives back about 2 dB on fast cores for as much on
slow ones. A price that grows faster with the backlog, or with the size of a floor, only moved along the same trade.

On slow cores the worst frames all come in bursts, where a frame's refinement is displaced and it ends as its floor with a second to spare.
Planning it again (`07d6379`, removed in `a26e5c1`) gave 23.5 dB against 23.3 over 32 seeds. Letting a fallback take 80% of the time left, and not 60%, gave 24.0.
