# Borrowing for close views

The worst frames of 0.2.0 were close views: a few blocks fill the picture, so three holders draw it while the others idle.
[The manual](../docs/internals/caches.md#borrowing) has the design that came of this. **Its comparison with copying ahead is thin**: see the end.

## The roofline

One core's cost for a 1024² view of a 512³ supernova at level 0, in blocks of 32, over four transfer functions:

| view | effort, millions | ms | dB at level 1 | dB at level 3 |
|---|---|---|---|---|
| a box of 32³ | 25–47 | 38–59 | 13–47 | 9–28 |
| a box of 64³ | 40–79 | 57–129 | 15–47 | 11–26 |
| a box of 140³ | 59–177 | 73–259 | 18–40 | 11–26 |
| a lens of 2° to 6° through the whole volume | 148–746 | 146–1,078 | 19–37 | 13–26 |

So on shells and surfaces only level 0 will do, and a close view is cheap: a tenth of a core-second. The trouble is only
who may draw it. For a box of 64³ in fog, on 600 holders slowed 12 to 120 times, on 100 Mbit/s with a 40 ms round trip:

| bound | worked out | seconds |
|---|---|---|
| three usual holders (slowed 38 times) | 0.1 × 38 / 3 | 1.3, and 4 if they are the slowest |
| all 600 processors, which are 19.5 cores | 0.1 / 19.5 | 0.005 |
| six of the fastest | 0.1 × 13 / 6 | 0.22 |
| three lenders' links, for six loans of about 0.5 MB | 3 MB / 37.5 MB/s | 0.08 |
| round trips: the task and its answer, two to connect, the index, the tiles | 5 × 0.04 | 0.2 |

Round trips and a handful of fast processors bound it at about 0.5 s. More borrowers add more to the lenders' links than they
save. In a loaded run of the scale model below, 106 loans took 0.27 s at the median and 0.8 s at most, against about 0.25 s
here. A lone user's whole frame has not been timed against this.

## Choices

- **Bands, not squares.** Partial images are already stripes, so bands needed no change to blending. They cost more tiles than
  squares would, and a mask of 64 bits gives each borrower two bands of a 1024-row picture. For a box of 64³ that hardly
  matters: it is five tiles high, and any band lies over half of them.
- **The borrower chooses the tiles,** from an index that it fetches first. The lender could choose and save a round trip, but
  it would have to parse a stranger's view, and two processors might disagree about a tile at the edge.
- **Tickets, not grants.** A grant takes a millisecond to sign, and about as long to check, on a holder that may be slowed a hundred
  times. It also opens a whole timestep for an hour, and borrowing would have given one to every holder. A keyed hash takes
  microseconds, so each task has its own, for its own blocks.
- **Cropped bricks.** The ray caster needed a brick to cover its block, so a close view in a block of 256³ would have filled 69 MB.
- **The score** took a block's mean fullness, but users look at its full part. In blocks of 256 it expected 0.30 to 0.59 of the
  true effort for close views of layers and shells. Scaled by the structure of the patches that the rays meet, it expects 0.68
  to 1.29. Opaque views went from 0.47–0.92 to 0.62–1.78. Their errors are still overestimated by up to 25 dB, which makes them cheap to refine.

The planner's costs for a loan (`gateway/plan/borrowing.cpp`) are estimates, and have not been fitted.

## The comparison so far

A scale model: 512³ in 64 blocks, on 48 holders slowed 6 to 60 times, with two stragglers. Fourteen users, 88 settled frames in
25 s, four in ten of them close or through a long lens. One run each, on one seed, on a machine that was busy with other work,
so these steer and prove nothing. No run broke a promise. Figures are mean dB.

| holders read | `policy.schedule` | worst 5% | worst 20% | all | close boxes (worst) | long lens | overviews |
|---|---|---|---|---|---|---|---|
| whole bricks | no borrowing: `borrow:1e9` | 11.8 | 20.6 | 41.1 | 45.6 (8.6) | 30.7 | 41.5 |
| whole bricks | only whole blocks, copied ahead: `spread:0.2+spread-whole:1+borrow-now:0` | 13.8 | 19.8 | 40.3 | 46.2 (24.2) | 29.1 | 42.7 |
| whole bricks | borrowing, and the tiles in view copied ahead: `spread:0.2` | 10.8 | 15.8 | 39.9 | 47.6 (37.7) | 35.8 | 34.7 |
| whole bricks, and an older scheduler | borrowing alone | 7.5 | 13.9 | 36.6 | 41.4 (9.3) | 31.0 | 36.1 |
| tiles | borrowing alone, the default | 16.2 | 28.8 | 43.6 | 45.2 (10.7) | 46.3 | 42.0 |

The worst 5% leave out refusals: one in the first row, and two in the fourth.

- While holders read whole bricks, borrowing helped close views and hurt overviews. I had expected it to be harmless wherever
  the plan found it quicker. My guess is that a slow lender spends as long on a loan as on drawing. `borrow-gain` now sets how much a borrower must
  draw for its loan. Its default is about the rule of these runs, and 2 let only one holder join a typical close view.
- The last row is the best, but two things changed at once. **The run that would tell them apart, tiles without borrowing, is missing.**
- Copying ahead gained nothing overall in either form, and has not been tried with tiles, so it is off. It lifted the worst
  close view, so try it first for a crowd on one feature.
- Three of the last row's four worst frames came in the first 1.1 s after a start. In the other, one late block fell to level 3.
- Not run: 600 holders, a second kind of volume, cold disks, and `bench/hot_spots.py`'s lone user, crowd and moving feature.

## On 600 holders

With [the steadier scheduler](stability.md), borrowing alone took `hotspots` from 35.8 to 37.8 dB, on one seed. With blocks of 256³ on 48 busy holders it
[cost 2 dB or nothing](fresh-memory.md). `bench/hot_spots.py` at `391cbfb`, boxes of 64³, 20 s, one run:

| | fog: mean dB, worst 5% | shells: the same | at level 0 | median seconds |
|---|---|---|---|---|
| a lone user | 48, 48 | 38.8, 11.4 | 8 of 9 | 0.7 |
| forty users on one feature | 45.0, 19.9 | 37.4, 10.3 | 49 of 200 | 1.4 to 1.9 |
| forty on features of their own | 45.4, 17.8 | 43.1, 10.3 | 87 of 200 | 0.7 to 0.9 |

The lone user's 0.7 s stands against a roofline of 0.5. Busy frames in fog stop short of level 0 once the rest cannot be seen. Many of the worst frames of forty users were a stream's first:
forty threads of one Python process answer the probe so slowly that the link is taken for 5 Mbit/s, and the frame ends as its floor. The others lost a borrower halfway, too late for a finer backup.

## Beside the cache of parts

Borrowing was [measured again](cache-of-parts.md#does-borrowing-still-earn-its-place) once large blocks had their parts on other holders, and was kept.
Large blocks [now hardly use it](cache-of-parts.md#borrowing-once-more).
