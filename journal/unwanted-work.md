# Work that nobody waits for

Three faults cost frames their time on a healthy cluster. In each, the scheduler treated work that could wait, or was not wanted at all, like work that a user was waiting for.

## Rankings

Twenty users dragged their colours over 32,768 blocks and left. The idle gateway then gave no answer for 9 to 14 s. Rankings ran in the order asked and could not be cancelled, and a frame that awaited one had no deadline once it was too late to refuse it.

Each frame now has a stop source, which its ranking and its pictures share. That replaced the composer's own list of ended frames. Rankings run by deadline, and those for reading ahead run last. The same scene is answered in 0.1 s.

Order by deadline is not enough by itself: if requests come faster than they can be ranked, each is ranked just too late. So of a stream's outdated views, only one awaits a ranking.
We first let any older view stand in, ranked or not. On paper that cancels every ranking of a fast drag until the sketch before it has come, which would lengthen the gaps between pictures, so it was not built.

A frame whose PNG is being made is still not ended at its deadline. A picture that is a little late is of more use than a refusal that is as late.

## Exports

An export's sketch was urgent if it needed under 0.25 s of the fleet, and 24 of them made a backlog of seconds. Holders would have drawn an interactive sketch first, since they go by deadline, but their reports do not say so.

| option | verdict |
|---|---|
| All sketches of long frames wait behind others' detail | A viewer with a limit of 10 s could wait seconds for a first picture. |
| Hold the sum to 0.25 s | That still refuses limits of 500 ms. An export that does not fit in the background would still be urgent. |
| Urgent up to a sum of 50 ms, then behind sketches but ahead of detail up to 250 ms, then in the background (chosen) | It uses a class that holders and forecasts already had. |

## One's own cancelled work

The last view of a drag ended after 0.2 s, with 1% of the rays, and blamed other frames. We could not make this happen until the drag began while a frame of the same stream was under way. Then it happened four times of four.
The drag's first view found that frame's cancelled work in the holders' last reports. One such finding makes the gateway charge the prices of a crowd for 2 s.

To take cancelled work off the books would not do, since a report that is on its way puts it back. So for 0.5 s after a user has left a frame, a new frame that finds no other stream's work on its gateway takes the fleet to be idle.
The same four drags then ended after 1.5 to 2.1 s, with half or all of the rays.

## Lessons for a new scheduler

- Forecasts have five classes, but holders order by deadline within a class. Each mismatch between the two has become a refusal. A holder could report its backlog as a function of the deadline.
- "Contended" is one flag that one observation sets for 2 s. A price that follows the backlog of work that is still wanted would need no exceptions.
- A holder's speed is one number that a single gap can cut a thousandfold. See [the refusal amid a move](bugs/frame-refused-amid-a-move.md).
- To decline a task costs a slow holder about as much as to draw a small one, and the simulator's holders pay too little for it to show. Retries need a bound on messages, and not only on effort. See [the slowdown](bugs/sketches-doubled-in-a-slowdown.md).
- Three times are called the deadline: when the picture is taken, when a timeout becomes true, and when a task is due. Code that used the first for the second wrote false events.

A model other than the author checked the three tests that were replaced with this work. No limit, workload or seed was loosened, and the scripted holder's new order is the real one's.

## The whole, timed in turn

These are close views on 48 slowed holders with blocks of 256³, on an otherwise idle EPYC of 32 cores without AVX-512. Each seed ran once on `1649f911` and then on `78c03839`. No run had a violation, a refusal or a hole.

| seed | headline, dB | median, dB | frames under 30 dB | the host kept the cores waiting, s |
|---|---|---|---|---|
| 8317 | 19.9, 21.4 | 36.8, 38.5 | 20.0%, 17.5% | 13, 0.6 |
| 8318 | 18.1, 18.3 | 43.9, 45.9 | 14.6%, 10.4% | 0.6, 0.7 |
| 8319 | 20.1, 19.7 | 39.6, 38.0 | 16.2%, 15.8% | 32, 40 |

So these fixes cost nothing that three runs can show, and no gain is claimed.
