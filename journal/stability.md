# Why the smaller scheduler collapsed, and what made it steady

[The smaller scheduler](scheduler.md) was level with 0.2.0 in the simulator, and far behind it on real processes: a headline of 2 dB on 600
holders, with late frames, against 24 for 0.2.0 on the same machine and seed. Tiles, borrowing and delivery had gone in with it, and we had
meant to bisect. That was not needed. One line for each frame that missed its plan, listing every try at its worst pieces with the holder, its speed and
the times, showed the causes within an hour.

Real runs below are single, of 30 to 40 s, on one seed and a machine that did other work too. They steer, and prove little: seeds differ by 3 dB or more.
Simulated ones are means of two or three seeds of 25 s, on a *fast* fleet (3e8 effort a core-second) and a *slow* one (1.8e8).

## The collapse

1. Between bursts the price fell to its base of e^5.5, and on an idle fleet to nothing. Each gateway's first frame then bought all of level 0: 0.8 s of the
   fleet for an error of 0.0, where 0.12 s gives 1.0, which is already the cap of 48 dB.
2. Later frames' floors passed that work, and holders handed it back: one frame had 63 of 595 million drawn.
3. Each piece that came back got an urgent backup, twice. A small piece at level 3 costs a third of what it does at level 0, so the backups cost several floors.
4. Slow floors moved the time for backups forward, to as early as 0.75 s, when nearly everything was still out. One frame sent 6,323 urgent tasks.
5. Planning those stopped the gateway's loop, and frames were late.

## What each step gained

| real, `collaboratory` | headline | without the first 5 s | median |
|---|---|---|---|
| `289fc95` | 2.2 | 16.9 | 43.7 |
| the base at 7.5, not 5.5 | 12.4 | 25.6 | 43.1 |
| at 8.5, with no work passing the queues and no borrowing | 11.5, 11.8 | 31.1, 31.8 | 41 |
| at 7.5, and together: a lone frame pays a little, a slower integrator, a square law, a fixed time for backups, room no longer less twice the backlog, and fewer floors when dear | 35.8 | 37.6 | 45.0 |
| and refinement by deadline alone, a sure level 3 at the end, and borrowing | 40.8 | 41.2 | 47.4 |

| real, `hotspots` | headline |
|---|---|
| the fourth row above, without borrowing | 35.8 |
| with borrowing | 37.8 |
| the fifth row | 40.6 |

The fourth row's parts were told apart only in the simulator, which has no cold start and so shows less:

| simulated, each against the same run without it | fast | slow |
|---|---|---|
| A lone frame pays e³ | 33.0 → 34.4 | 21.7 → 20.7 |
| Overdue refinement is hedged | 34.4 → 34.8 | 20.7 → 21.4 |
| The base at 7.5 | 34.8 → 35.1 | 21.4 → 23.9 |
| No whole pass may pass the queues | 35.1 → 35.8 | 23.9 → 22.4 |
| A fixed time for backups | 35.1 → 35.0 | 23.9 → 23.3 |
| The square of the backlog | 35.2 → 35.5 | 21.7 → 22.8 |
| A floor only if it costs under 3, not 15 (5 was kept) | 35.2 → 37.8, and the first picture's p95 468 → 1,618 ms | 21.7 → 22.9 |
| Room less the backlog once, not twice | 38.0 → 38.0 | 22.7 → 25.8 |
| Handed-back work raises the price | 35.0 → 35.2 | 20.3 → 21.7 |

The rule for room had been a cliff of its own. At a mean backlog of 0.65 s no pass had any room, so the hardest frames got their floors.

| tried and dropped | result |
|---|---|
| Planning to 65% of the time, not 80% | 34.3 against 35.1, and 20.6 against 23.9 |
| A target backlog of 0.15 or 0.45 s | On the slow fleet the first costs 4 dB of the median, and the second 6 dB of the headline. |
| A power of 3 for the error | No gain in the headline, and 1.7 dB less median |
| Any late piece may pass the queues | 38.0 against 37.8 simulated. On real close views it was the worst fault that was left: see below. |

## Passing the queues was self-defeating

A second try went to the same three holders at a higher priority, pushed out the frame's own first try or its level-1 backup, and was then pushed
out by the next. Since the last of these looked safe, no level 3 was ordered, and one hole cost the whole pass. Now all refinement is in one queue by deadline, in
which an older frame's second try is near the head anyway. `pressing` remains only as the part of the backlog that is due soon, so that a gateway can forecast that wait.

Holders also keep what they have accepted, and hand back the new task. With blocks of 256³ that gave 17.2 against 18.2, and on `hotspots` 40.1 against 40.6 on
another seed: no measured gain. It stays since it ends the chain in which each second try makes the next task late. Its first form handed back every new task, and
an audit found that three in four of those would have fitted.

## Overload is still not held

At 40 frames a second floors alone fill the fleet, and the one machine that runs it all is full too. Its gateways' loops then wait for a core more than
half of the time. Runs of 22 to 25 s:

| step | late answers | refused | median |
|---|---|---|---|
| at first | 161 | 25% | 12.7 |
| holders at a niceness of 10, then 18 | 119, 114 | 35%, 23% | 0, 0 |
| a holder's speed no longer jumps | 105 | 25% | 13.6 |
| recovery bounded, and floors kept while overrun (another seed, 30 s) | 60 | 17% | 14.6 |
| no second plans or loans while overrun | 135 | 12% | 14.1 |
| shedding at a lag of 13 ms, not 40, while overrun | 15 | 28% | 14.3 |

0.2.0 had no late answer and a median of 20.3 there, on a quiet machine. Ours never had one to itself. At 30 frames a second, the fourth row had 15 late answers and a
median of 20.7, with no holes after the first 7 s.

The second row showed a fault of long standing. A slowed holder that had waited for a core made up for it by running unslowed, and one such spell of 0.1 ms set its measured
cores to 1. Dozens of holders then reported fifteen times their speed, the fleet seemed four times as large, and the price fell to nothing.

Wrong guesses on the way: that the loop was blocked on a lock (it was runnable, and waiting); that niceness alone would do (a session's weight is divided among its
threads); and that planning was the whole of the loop's load.

## A gateway on 100 Mbit/s

| 600 holders, 30 s | headline | median | blocks missing |
|---|---|---|---|
| as above | 0 | 24.5 | 4.0% |
| room for three more floors, a quicker price, and a target of 0.12 s (0.2 was kept) | 6.0 | 22.3 | 0.4% |
| eight blenders, without those | 0, 0, 0 | 20.5, 21.3, 14.9 | 8 to 9% |

Floors and drags take over half of that link, and 600 holders' heartbeats took a tenth until their read costs were sent less often. Blenders did no good at this size: their
loops used three to four times their slowed share of a core on 600 connections each, which the checker counts as a violation. Cutting pieces into fewer tasks on a narrow
link (`c1b1db9`) gained nothing on separate machines.

## Slower cores, and a cure that was worse

On cores without AVX-512, `b78bbcc` still lost to 0.2.0, timed in turn: 18.5, 18.5 and 12.9 dB (the last with two late frames) against 25.5, 31.9 and 29.1. Of its 30 worst frames,
26 came in the first 6 s, before the price had risen. We stood in for those cores with 17 frames a second on the faster ones, for 14 s:

| | headline | without the first 5 s | median |
|---|---|---|---|
| floors alone once a third of the work is handed back | 9.3 | 12.4 | 22.4 |
| and the backlog's term at 50, not 20, with twice the integrator's gain | 12.9 | 12.8 | 32.8 |
| floors alone only if urgent work also takes 70% of the fleet (chosen) | 19.5 | 31.1 | 38.9 |
| and that term at 100, with handed-back work counting twice | 14.5 | 27.3 | 35.0 |

The first row is the rule that was made for 40 frames a second. At 17 it ordered nothing, so nothing was handed back, the price never rose, and each new try failed as the last had.

The 40 dB of the first tables did not carry over either. On a new seed and placement, `hotspots` gave 24.9 with the program of that time and 27.2 with a later one.
Its worst frames are heavy pieces that lose a borrower or a holder too late for any backup but level 3.
