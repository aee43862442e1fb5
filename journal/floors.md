# Whether every frame needs a floor

Today every frame has one, since a frame without has holes when the load rises after its start: see [overload](bugs/overload.md). This page is about the
first version's choice. [previews.md](previews.md) tells how most of its cost went away.

## The problem

The starting design covers every view at level 3 first, shows that, and then refines. We expected the floor to cost an
eighth of level 0. The first run at 600 holders refused 27% of its frames and left 83% of the blocks at level 3. Single
frames on the idle cluster showed why (effort in millions, before the ray caster was tuned):

| view | floor | level 0 |
|---|---|---|
| overview, opaque | 21 | 50 |
| overview, shells | 59 | 133 |
| zoom, shells | 164 | 382 |
| overview, fog | 371 | about 1,500 |

A coarser level has the same rays, cuts its steps at the same block faces, and skips less empty space. With drags, floors
alone took about two thirds of the fleet.

## Options

`collaboratory`, seed 1, first 25 s, real processes on a busy machine, at `aa5274b`, one run each:

| option | headline | median | first picture p50 / p95 | excused |
|---|---|---|---|---|
| always the floor first (`preview:1e9`) | 23.5 | 34.4 | 693 / 1,409 ms | 2.4% |
| the floor only where it takes little from other frames (chosen) | 29.2 | 40.4 | 1,387 / 1,803 ms | 1.0% |

Neither brings the first picture within a second at the 95th percentile. The headline is the number that matters most, so
the default buys a preview at the same price as any other work, and the other choice is one config word. Drags always get
floors, and so does every frame on a cluster with time to spare.

Two other options failed or were set aside:

- **One urgent pass whenever it costs under twice the floor** (`c7044f3`). It filled the urgent queues, and starved the
  refinement of the hard frames, which then fell back to their floors: a headline of 5.0. The bar is now 1.35 times.
- **Casting every other ray of a floor, and interpolating.** It would cut the cost by three quarters, but no bound keeps it
  within 1 of the reference. Not built.
- **100 copies of the level-3 regions instead of 40** left the drag gap's 95th percentile where it was (885 against 866 ms),
  and took 1.4 GB more memory.

## What going without costs

A frame with no floor has nothing behind it. So it is allowed only while urgent queues and the link are short, and late
pieces get two more chances: a coarser backup 380 ms before the end, and level 3 on two holders 190 ms before it. Before the
second chance existed, one unlucky backup sent 7 of 291 frames back to their floors. On cold disks, in a cluster's first
seconds, a few frames still end with a cube missing.

## On a slower machine

On a second machine, the same workload ended with a median of 21.7 dB and 7% refused
(about `3562de6`). The simulator showed the same at half the core speed, and why: crowded queues made every frame draw a floor as
well, which kept them crowded, and a drag on a tight fleet started a floor for each of its ten views a second.

| simulated at half speed, 20 s | served of 200 | with missing blocks | median |
|---|---|---|---|
| as it was | 194 | 7 | 22.7 |
| a drag's pictures three backlogs apart | 200 | 1 | 27.6 |
| and one pass allowed up to 0.3 s of urgent backlog, not 0.12 s (chosen) | 200 | 1 to 3 | 28.7 to 29.4 |

Blocks of 128 voxels or more always get a floor, since one cold read outlasts the time kept for backups.
