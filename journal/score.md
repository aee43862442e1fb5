# The score

## The problem

The order rule makes a plan three cuts in one list, so the order decides what the effort buys. The planner also shares
the fleet between frames by their predicted errors, and keeps deadlines by their predicted effort. All three must come
from under 200 bytes a block, for any transfer function, in 10 ms.

Wang, Garcia and Shen (*Interactive Level-of-Detail Selection Using Image-Based Quality Metric for Large Volume
Visualization*, 2007) keep summary tables so that a block's distortion follows a new transfer function, and weigh it by
estimated visibility. We read its abstract only, and took that split from it. To fit our size, the table became the
covariance of rays' lengths above 16 thresholds, cut down to its diagonal and the correlation of neighbours.

## The yardstick

`bench/score` measures each block's true error with the others at level 0. Its all-level-1 pictures came to 33.2, 24.2,
23.4 and 40.9 dB for the nova's overview, within 0.1 dB of the figures that the design began from.

It had to change twice. We began with a budget of half the effort of level 0. But the ray caster skips clear space, and
a ray costs the same to start at any level, so level 3 takes 40 to 45% of level 0 in opaque and shell views: half bought
nothing, and every order tied. The budget is now halfway from level 3 to level 0. Then the score sometimes beat the
"true" order by level 1's error, so the true order is now the best of those by levels 1, 2 and 3.

## Orders

Mean dB short of the true order, over eight views (overview and zoom), seed 1, blocks of 32. For speed these add up the
blocks' true errors, and draw no plans; journal/figures-of-the-parts.md has drawn ones. Web and jet are 512³. The rows from the
third on each differ from the last row in one way.

| order by | nova | web | jet | nova's opaque views |
|---|---|---|---|---|
| opacity × volume on screen | 5.8 | 3.4 | 6.0 | 13.1, 13.3 |
| the same × transmittance in front, per effort | 2.9 | 2.3 | 4.2 | 7.0, 6.2 |
| error, without visibility | 4.3 | 2.7 | 4.6 | 10.5, 11.5 |
| error per length of ray, not per predicted effort | 2.0 | 2.3 | 2.4 | 4.6, 4.8 |
| error, with each block an even cloud (`1be23b8`) | 1.5 | 2.3 | 2.7 | 4.2, 4.9 |
| error, without the colour behind | 1.4 | 1.9 | 2.3 | 3.7, 4.0 |
| error of level 1 | 1.3 | 1.9 | 2.2 | 3.2, 3.8 |
| **error of level 2, per effort saved** | **1.1** | **1.8** | **2.0** | **3.1, 3.7** |

Level 2 serves best because levels differ so little in effort that good plans jump from 0 to 2 or 3. We had expected
level 1.

What is left is visibility. Before the patches, true errors over predicted efforts came to 0.05 dB on the nova, and
predicted errors over true efforts to 1.45. The worst blocks showed through gaps, with 20 dB more error than predicted.

| visibility from | bytes | nova | web | jet |
|---|---|---|---|---|
| an even cloud: 32², 48², 64², 256² rays (an earlier mix of levels 1 and 2) | 0 | 1.72, 1.62, 1.59, 1.60 | 2.45, 2.41, 2.40, 2.40 | 2.82, 2.77, 2.74, 2.75 |
| octants, by their highest band | 4 | 1.22 | 1.95 | 2.61 |
| 4³ patches, each with its own range, 128² rays (`5890f7e`) | 64 | 0.99 | 1.72 | 1.64 |
| **4³ patches of four kinds, 48² rays** (`f90c067`) | 24 | 1.10 | 1.78 | 2.00 |

We first dropped the patches as too large and too slow. They came back once four kinds and three samples a block proved
nearly as good. Their bytes came from the straddling cells of level 1, which are now interpolated.

## Errors in absolute terms

- **Ramps in place of thresholds** (`c16db37`) should have suited smooth transfer functions. They changed the order by
  under 0.05 dB, left the nova's fog 2.5 dB high, cost more, and put the jet's thin shells 4 dB lower. Dropped.
- **The whole covariance** (1 KB a level) gained 0.05 dB of order, and moved the mean bias from +1.8 to +1.3 dB on the
  nova and from +6.4 to +5.9 on the web. One principal component, or second neighbours, gave about half of that. So the
  web's bias was not where we had guessed. With 30 times less opacity it fell to +2 or +3: errors lie in dense knots,
  which hide themselves. Each band is now dimmed by the depth of the rays that reach it. The web still runs 4 dB high.
- **At a plan's cuts**, opaque views were predicted 7 dB too well, although their sum over all blocks was right. The
  blocks left coarse are those that we think hidden, and some are not. A planner would have starved the very views that
  set the worst 5%. A heavier tail for transmittance mended the sum, but cost 0.4 dB of order. So `error` takes visibility
  to the power 3/4, and the order does not.

About a dozen constants of the error were fitted, on nova and web at seed 1 from two cameras. A search over them moved the order by
under 0.05 dB; they matter for the bias. The jet and the other cameras were never in a fit, but we saw their results
while designing. Seed 2 was drawn once, at the end.

## Errors at the planner's plans

The figures above are for a budget halfway to level 0. In real runs, fog came out 3 dB worse than predicted, and single
frames up to 15 dB. The planner shares the fleet by those predictions, so such frames were starved. We changed the
yardstick to what the planner does: the cheapest plan that is predicted to reach 36, 40 or 44 dB, from random cameras,
a third of them with random transfer functions. The *miss* is the true squared error over the predicted one, in dB.

We drew each block's true errors once, for about 700 views, and fitted offline by Gauss-Newton: first block by block,
then on the plans' misses, with a loss that punishes a frame worse than predicted more than a better one. The fit had
seeds 3 to 5 of nova, web and jet, in blocks of 32, 128 and 256, with three times the weight on the nova's set transfer
functions. Seeds 1 and 2 (264 views) were never fitted, but we looked at them between fits. Seed 7 was not drawn until
the error model was pushed (`5e183c9`). The fitting scripts were scratch work, and are not kept.

| | before | after |
|---|---|---|
| seeds 1 and 2: mean miss, deviation, 95th percentile, largest | +1.1, 2.4, +5.7, +9.0 | −0.2, 1.3, +1.7, +4.8 |
| seeds 1 and 2: dB short of the true order | 1.58 | 1.52 |
| nova, seed 7, drawn at 40 dB, mean and largest: fog | +2.9, +3.5 | −0.1, +1.0 |
| layers | +1.2, +3.6 | −0.5, +0.5 |
| opaque | −0.1, +6.3 | −0.8, +2.1 |
| shells | +0.8, +1.5 | +0.2, +0.8 |
| random | +3.2, +7.5 | −0.2, +1.2 |
| the largest miss on web, jet, and nova in blocks of 256 | +5.7, +4.9, +4.0 | +5.5, +3.3, +5.3 |

**Errors add up along rays.** A fog's drawn error was 4.4 dB above the sum of its blocks' true errors, and up to 8 dB
under random transfer functions. The old constants hid 2 dB of that. A quarter to a third of a fog block's squared error
is a shift that all its rays share, and the next block shifts the same way. The summary keeps no means, but averaging
draws values towards their middle: five terms of that kind explained 73 to 78% of the squared means that 4,000 probes a
block measured. So the summary's format stayed. Each ray of the survey sums its blocks' directions of drift, and a block's
error grows with that sum. We sum directions and not sizes, because a plan gives its blocks about equal errors.

**The worst outliers were not hidden blocks**, as we had guessed. In the one that we took apart, two nearly clear blocks
in full view each erred by 10 where under 0.001 was predicted: at level 3 they most likely take in a neighbour's dense
knot. Each block now gets a small share of its six neighbours' errors.

We built every idea into one model, and then took them out one at a time, refitting each time. The loss is the mean
deviance of single blocks' errors. The old model had 0.76 on nearly the same views, and the whole new one 0.510 with a largest miss of +3.7.

| without | loss | largest miss | kept? |
|---|---|---|---|
| dimming a band by its own opacity | 0.577 | +4.2 | yes |
| weighing a near block by the patches that the view meets | 0.537 | +3.7 | yes |
| the allowance for clumps that probes miss | 0.524 | +6.7 | yes |
| solid patches hiding more than stranded ones | 0.522 | +4.9 | yes |
| level 3's growth from that of level 2, under this transfer function | 0.519 | +5.1 | yes |
| the neighbours' share | 0.512 | +7.9 | yes |
| a correction for wide bands | 0.517 | +3.6 | no: its fitted sign was against its reason |
| a floor under each band's error, from its straddling cells | 0.516 | +5.0 | no |
| a band above the block's range; the block hiding itself; slope taken out of ripple | 0.510 each | +3.7 | no |

Fitted on plans alone, thin shells came out right by two errors that cancelled: whole pictures at level 3 were predicted
6 to 9 dB too badly. Letting large errors saturate mended most of it. Saturating only the thin layers' part did no better.
Errors are scaled down for blocks above 32. Scaling them up for blocks of 16, which were in no fit, failed the test of plans
(2.55 dB against its limit of 2.5), so the factor stops at 32.

**The order hardly moved.** With true visibility the nova's opaque views would be 1.0 dB short in place of 2.7, and with
true unhidden errors 1.9 (for plans of levels 0 and 1). Four times the rays gained 0.05 dB, and twice the samples in a
patchy block 0.01. Adding level 1's error to the score gained 0.1, and the order now
takes visibility to the power 3/4 too. The shortfall costs less than it seems: those 2.7 dB
are 6% more effort.

## Effort

The first version (`f551df3`) counted steps, with a guess at the clear share. Against the real ray caster it was 0.8 to
2.2 times the truth at level 0, and a block's own figure was 42% off on average. Counting the cells that straddle each
band's edge, and widening blocks by the overhang of packets, gave 0.96 to 1.12 and 7% on the same views, to which its constants were fitted.

We suspected the blocks next to the camera. Drawn one by one, before the ray caster had beams, nine in ten of those that
cover over a sixteenth of the picture took 0.89 to 1.15 times their predicted effort at level 0. Rays that end early
took about a tenth off an opaque floor, and nothing off the others, so we left that out.

## Speed

The survey's walk was bound by mispredicted branches. Listing each axis's faces first and merging them without branches,
with 48² rays for 64², took the overview of thin shells from 8.7 to 4.1 ms (on a busy machine). Looks are kept for each
transfer function, because making them takes three times as long as the rest.

The drift and the neighbours made a ranking of fog 20% slower, cold and warm. We won most of that back by keeping patches
apart from the other looks, with one sum in place of two for each band, and with a radix sort (0.1 ms for 28,000 keys,
against spreadsort's 0.66). Old against new, the best of 60 on a busy machine: an overview of fog takes 6.4 and 6.7 ms, and
one of shells 3.0 and 2.5. With a new transfer function they take 27 and 26 ms, and 8.9 and 9.0, but fog from inside 14 and 20.
