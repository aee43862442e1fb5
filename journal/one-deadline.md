# A sketch, whole passes and one deadline

This replaces the trial and verdict of [admission](admission.md), the drafts of [delivery](delivery.md), and the shared slots of [the scheduler](scheduler.md).

## The problem

With [fewer rays](fewer-rays.md) the main job had 44 dB, but three things remained. At 40 frames a second, the worst 20 frames of a run had all ended as their floors, at 11 to 16 dB, and beside other programs 61 answers were late.
First pictures took 250 to 300 ms. And close views of thin shells stopped at 34 dB after 0.5 s, on a fleet that was three quarters idle.

## What was built

| was | is |
|---|---|
| A floor on trial, a verdict at 130 ms, a memory of refused trials, a count of scattered tasks | One forecast. A sketch that its holders hand back is refused, if that is still in time. |
| Drafts, with four kinds of evidence about the final size | Every pass that ends becomes a PNG, and the frame keeps the best. A manifest's first bytes are added at departure, so one PNG is both the preview and the fallback. |
| A deadline that had to be right beforehand, or its timeouts were dropped and the pass with them | The picture is taken, and the truth of its timeouts is judged by its real size. If it was too soon, drawing goes on. |
| Passes that share slots and inherit drawings | Passes that share nothing. With nine grids, two in a row seldom had the same. |
| A watch for silent groups | A sketch goes to two groups, and a second try to another group. |
| Overdue floors switch refinement off | Overdue tasks count as backlog, and so raise the price. |
| A review of every slot every 15 ms | A scan of open tasks, and a review of the slots that it troubles |
| The spreader, which was off | Deleted. Its last commit is `bd5faf8`. |

`plan`, `schedule` and `delivery` went from about 6,050 lines to 5,300, and from 37 settings to 17. Of the 23 that are gone, 6 went with their mechanisms and 17 became constants; 3 are new. The aim of 4,000 lines was missed:
planning alone has 2,400, of which borrowing has 450.

## How it was measured

*Simulator:* 15 s of 600 holders. It lends nothing, its pictures show exactly the score's ray error, and its gateways need no processor. Seeds differ by 5 dB, so each cell is a mean of six unless it says otherwise.
*Here:* real processes on 32 cores with AVX-512, one run of 25 to 60 s on a cluster that was loaded before, with up to 7 cores' worth of other programs. These runs were used for tuning, and prove little by themselves.
*In turn:* two commits alternately, on a fresh machine without AVX-512.

## In turn

| seed | `bd5faf8`: headline, first picture, drag gap | `1ad217f`: the first version |
|---|---|---|
| 20201 | 43.8 dB, 332 and 237 ms | 42.4 dB, 235 and 177 ms |
| 20202 | 43.5, 276, 201 | 39.9, 242, 192 |
| 20203 | 44.5, 312, 228 | 43.6, 238, 183 |

So the first version was quicker and **worse**, by 0.9 to 3.6 dB. The simulator agreed (41.5 against 40.4), and showed the cause: the worst frames each lose one cube of level 0, whose three holders are slow or busy.
The sketch's head start had taken 100 ms from those cubes. The next two sections have the cure.

| seed | `bd5faf8` | `a5c0875`: with that cure, the holders' changes and the new model of rays |
|---|---|---|
| 20301 | 36.7 dB, 484 and 293 ms | 39.5 dB, 277 and 192 ms |
| 20302 | 44.2, 328, 225 | 43.3, 239, 180 |
| 20303 | 44.4, 289, 200 | 42.7, 230, 176 |

That is level in quality (means of 41.7 and 41.8), with a better worst seed and quicker pictures. Early level-3 backups and the rule for starved holders came after it, and were not run in turn.

Before all this, `a40855e` and `bd5faf8` were level: 38.3, 44.7 and 44.1 dB against 39.4, 44.4 and 43.5.

## No cliff: a ladder, or one pass with backups

Both are in `1ad217f`, where `rung:0.25` first buys the best pass that costs a quarter of the best.

| simulator, 40 frames a second, two seeds | headline | median |
|---|---|---|
| One pass, with backups (chosen) | 28.4, 28.7 | 36.6, 38.1 |
| A pass of a quarter, and then the next | 19.9, 18.6 | 34.9, 35.6 |

A full fleet has nothing to spare for a rung. The rung's error is then the one to beat, so many frames never bought the second. That ladder was plain: both rungs had one priority, and it was not run on real processes.

The cliff had three causes, and each has its own cure:

| cause | cure | gain |
|---|---|---|
| Gateways waited for cores behind holders, so their deadlines moved to 1,000 ms | [Holders yield](owners.md), and overdue tasks raise the price | Here, 40 frames a second: 0 / 34.7 with 73 late beside 7 cores of other programs, and then 26.6 / 41.1 with none beside 6. The two were not measured apart. The second alone gains nothing in the simulator, which hides no queue. |
| A burst buys more than the fleet can draw | A pass that is widely handed back gives way to one of half the size | It never fired in the simulator, and twice in 1,000 frames here. It stays for bursts that prices cannot see coming. |
| Of 500 to 1,200 pieces, 2 to 30 have no picture at the end, since their one level-3 backup had 250 ms and met a starved holder | While few are in trouble, they get level 3 from two groups, 840 ms before the end | Here, beside other programs: 15, 17 and 23 passes lost in three runs before (headlines 25, 15 and 11, with 8 late answers), and none that was paid for after (46.7). The other programs' load was not the same, and unknown in the first three, which also differed in their borrowing. |

## One late cube

| simulator, 2.6e8 effort a core | headline |
|---|---|
| `bd5faf8` | 41.5 |
| The first version | 40.4 |
| A second try that saves much error passes the queues | 41.1 |
| And the risk of a late piece grows with the eighth power of the time that it needs, not the third; base price 3.3, not 4.3 | 42.7 |

| risk | 2.6e8 | 1.6e8 (`bd5faf8`: 32.0) |
|---|---|---|
| 0 | 43.1 | 30.3 |
| 0.15 | 43.2 | 31.9 |
| 0.5 | 42.7 | 33.3 |

We took 0.4. Whether more borrowing would help is open: three runs here that were meant to tell met other programs' load.

## What a picture's rays lose, measured

A ray is guessed from its neighbours at twice and four times the pitch, and the same step is taken once more. Some mean squared errors of close views, with blocks of 256:

| true | 38.0 | 37.9 | 27.3 | 21.0 | 17.9 | 9.9 | 3.8 | 2.5 | 1.9 |
|---|---|---|---|---|---|---|---|---|---|
| from the summaries | 9.0 | 4.2 | 13.2 | 6.2 | 4.0 | 2.1 | 6.4 | 1.1 | 3.0 |
| from the picture | 38.6 | 33.9 | 36.7 | 24.7 | 20.3 | 14.7 | 6.4 | 2.6 | 0.4 |

The picture is mostly within 2 dB, and errs high where it matters. The summaries were up to 10 dB too hopeful, before they were [fitted again](hundred-holders.md). But a picture comes only after a pass, so both are used: the first corrects the second.

That alone gained nothing (33.6 to 34.1 dB). The frames knew that they were poor, and bought no second pass, since their effort was forecast four times too high. With that corrected for each view too, and carried to the stream's next turn, the same seed had 39.6.

**Fresh seeds did not bear that out:** 20.8 and 21.9 dB, where `bd5faf8` had 23.6 on the second. There a block's three holders are busy with other users' close views, or straggle, and one block at level 1 or 3 is a quarter of the picture.
On that seed, a risk that grows with the square of the time gave 20.9, and borrowing at a third of the gain, on an overrun fleet too, 19.5. Neither was kept. The fleet is a third used, so a safe pass first, which lost on a full fleet, may win here.

## Prices

| change | where | before | after |
|---|---|---|---|
| The gateway's link and loop have a base price, as the holders do; a full link lengthens the patience for tasks | Here, gateways on 100 Mbit/s | 15.5 / 48 | 28.5 / 47.6 |
| `surge` 15, not 50 (we took 20) | Simulator, 40 frames a second, two seeds | 28.4, 28.7 | 29.0, 31.2 |
| `surge` 150 | The same | | 25.6, 26.6 |
| `favour` 3 | The same | | 28.4, 29.0 |
| A sketch goes to two groups | The same: first picture, p95 | 331, 340 ms | 254, 267 ms, at no cost in dB |
| With `allow_smaller`, rays follow the sketch's real size, and may take 65% of the time, not 30% | Here, users on 5 Mbit/s | 26.6 / 47.5, drag gap 521 ms | 30.5 / 48, 116 ms |

**The lower prices cost the cold start.** With `base` 5 and `surge` 50, 25 s at 40 frames a second gave 26.9 and 26.6 dB here. With 3.3 and 20, and the later backups, two fresh seeds of 60 s gave 16.7 and 18.5,
each with one holed frame, and the first with seven late. In that one, 106 of the 118 frames under 26 dB were asked for in the first 5 s. `bd5faf8` had 24.0 on another seed.
Both numbers were lowered on the simulator's word, whose gateways need no processor, and were not tried on real processes at that load until the end.

## Wrong guesses

- That a pass's first answers say what it costs. The first blocks to come back are the nearly empty ones, at 10 times their forecast. One frame gave up 15 passes in a second, and taught the rates what it had seen.
  Now only a sketch is given up for a surprise, and only whole tasks of finer passes teach.
- That a steeper price would tame bursts. It swings, and the frames at its peaks are the worst.
- That a failing sketch should always begin again with fewer rays. Near the end, that threw away its events and made its refusal late.
- That an outdated view may go in silence once its stream has had a picture since. It may stand in for a later view, which had none. The random simulations found both.
- That one slow send means a narrow link. BBR holds a send for 200 ms every ten seconds.

## The link's probe stays

It was to go with the verdict. But uploads, reads, reductions and the fetching of summaries all pace themselves by its figure, and on 100 Mbit/s the planner's price depends on it.
A passive measure would have to overfill the link to learn of it. That was not built, so this is a judgement and no measurement.

## A needless refusal just after a gateway's start

With holders 300 ms away, a gateway's first frame was refused in about 1 run of 120 on a loaded machine, after 13 to 87 ms. The first guess, a link probe that came out too low, was wrong:
a lower bound on the probe changed nothing. The refusals came from `Pass::is_failing`, which scaled the whole forecast by the effort of the first results, before any far holder could answer.
Leaving the round trip out of that product was not enough (1 of 128). Asking always that the results' pace agree broke the early refusal of a costly sketch, so it is asked only while far holders have yet to answer.
Neither change was compared on the benchmarks.

## Against 0.3.0

The main job on 32 cores without AVX-512, in turn, on fresh clusters with seeds 40201 to 40203. No run broke a promise.

| | 0.3.0 (`0255c1a`) | `2ef38caf` |
|---|---|---|
| headline, dB | 14.8, 6.0, 12.6 | 42.6, 37.0, 37.9 |
| median, dB | 31.5, 24.9, 31.1 | 48, 48, 48 |
| first picture, ms (p95) | 860, 1,435, 1,039 | 230, 318, 229 |
| drag gap, ms (p95) | 787, 1,229, 988 | 178, 209, 178 |
| refused | 0, 2.5%, 0.3% | none |
| holders' cores | 15.8, 14.4, 15.3 | 10.2, 12.1, 10.3 |
| processor time that the host took, s | 28, 2,619, 143 | 17, 259, 62 |

The host's load makes the second pair unfair to 0.3.0. The first version, `a900c90`, was not compared.
