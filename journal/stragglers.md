# Stragglers: who notices, and what is sent again

## The problem

Thirty holders are ten times slower at any moment, and five or six more become so each second. A frame uses several hundred
holders for over a second, so nearly every frame meets a new straggler. The order rule also forbids coarsening a block on a
prediction: it takes a true timeout.

## The choice: the holder decides

A gateway sees a holder's queue a round trip late, and not the other gateways' orders at all. The holder sees all of it,
and measures its own speed every 50 ms turn. So each task carries the time left, and the holder hands back whatever its
queue says will be late, with the stripes that it has done. That is a true `timeout`, costs no duplicate work, and comes
early enough to use another holder. Hedges remain for two cases: a holder that has gone silent, and urgent work, which is
wanted long before its deadline.

Simulated, 30 s, seed 1. Qualities are the score's expectations.

| rule | headline | median | first picture p95 | hedged | cancelled after drawing |
|---|---|---|---|---|---|
| hand back, and hedge within 4% (chosen) | 36.5 | 48.0 | 1,608 ms | 1.9% | 1.4% |
| hand back, no hedging | 34.0 | 48.0 | 1,655 ms | 0.1% | 0.4% |
| hand back, and resend every overdue task | 34.2 | 46.3 | 1,462 ms | 20.5% | 9.3% |
| the chosen rule with no stragglers or churn | 37.2 | 48.0 | 1,597 ms | 1.5% | 1.3% |
| everything at level 3, waiting for all | 7.3 | 12.9 | 1,704 ms | 0 | 0.1% |
| everything at level 2, waiting for all | 8.2 | 16.6 | 1,884 ms | 0 | 0.1% |
| everything at level 1, waiting for all | 0 | 20.8 | 2,032 ms | 0 | 0.7% |

Handing back does most of the work. The gap to no hedging is one frame with a missing block.

## What failed

- **Late hand-backs.** In the first real runs most came after 1.2 s: holders had accepted work up to the deadline, and
  later floors pushed it over. Floors prefer fast holders, and those are the ones that hot cubes depend on. Urgent work now
  counts 30% of the queue that it would pass, and plans allow refinement 35% more than its bare time.
- **Sharing out a slowed holder's sleep by wall time.** A read that stalled took all of the sleep, the drawing seemed
  instant, and holders reported twenty times their speed. It is shared by processor time now.
- **Refusing on the present backlog.** A wider admission margin stopped holes under overload, but refused frames in
  ordinary bursts, and each refusal is 0 dB. The margin now follows the usual backlog.
- **The simulator's first 40 seeds** found a timeout for a task that was made in the same instant as the picture, and so
  had not yet been sent, and frames made late by several PNGs sharing a slow link.
- **Giving up level 3.** The bound on retries applied to the coarsest level too. Six holders that had all been slowed used it up in a second, and a
  frame with a limit of 4 s ended after 1.3 s with 88% missing. That level now rests between tries.
- **Many threads under one throttle.** The same trial looked like hopeful admission, but the holders' figures were wrong. An idle holder multiplied its lone
  probe's speed by 32 threads, though `dlvr fault slow` leaves one core for all. Making the other threads skip their turns was worse, since waking them was
  charged sixty times over. They sleep now, and the frames are whole at level 0. A real holder that shares its cores can still overrate itself while idle.
