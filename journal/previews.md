# A first picture at once, without paying for it in detail

## The problem

The first version showed a preview only when that seemed cheap, so a first picture took 1.7 s at the 95th percentile.
Always drawing the floor cost 2.7 dB of the headline (34.5 against 31.8, `collaboratory` 1, first 30 s). We had taken that
for the price of the floors' effort. But the holders' own counters showed the fleet 43% busy, and some of the worst frames
were finished after 0.4 s. So the time was there, and the planner was not buying it.

## What each step gave

Simulated, 30 s, the mean of four to six seeds, with a preview for every frame. Qualities are the score's expectations.

| step | headline | first picture p95, ms | hedged work |
|---|---|---|---|
| the first version's rules | 36.2 | 754 | 3.8% |
| no "urgent single pass", which made the first picture wait for the last | 36.0 | 725 | 3.7% |
| floors split into pieces of 0.1 s, not 0.2 | 36.7 | 629 | 3.8% |
| the price of a burst divided by 100 | 39.5 | 641 | 3.7% |
| the finer pass planned first, and the floor kept off its holders | 39.8 | 649 | 3.7% |
| the floor cut to share its level-3 pieces with the finer pass | 40.7 | 658 | 3.7% |
| floors hedged only in their tail, and precious pieces hurried whatever the budget | 42.8 | 543 | 3.2% |
| other floor tasks hedged only at four times their expected time | 42.7 | 552 | 1.8% |

All of that is `03683a9`. The first version's rules without previews gave 39.6 and 1,565 ms.

The hedging budget had been going to floor tasks that were a little overdue while the rest of their floor was still out
anyway. It was then empty when a true straggler held up the last piece, or when a cube beside the camera had to be moved.

## What lost

| idea | result |
|---|---|
| Sharing pieces between the passes (`03683a9`, removed in `ffd2978`) | It gained 0.9 dB, until [beams](beams.md) made floors 40% cheaper. Then it gained 0.1 dB, took up to five times a floor's bytes, and cost the first picture 30 ms. |
| Sending hot pieces as urgent from the start | 42.2 to 42.7 dB against 42.8. They only displace the hot pieces of other frames. A throwaway patch. |
| Halving pieces along one axis, not into eight | The same quality, and the same bytes to within a tenth. A throwaway patch. |
| Steering floors by a holder's usual backlog, or by its square | Within 0.8 dB, either way. Without any regard for the backlog the headline falls by 6 dB. |
| 80 copies of the level-3 regions, not 40 | 110 ms off the first picture, about the same as smaller pieces give for no disk. |

## Wrong guesses

- That the steepness set the price. Between 5 and 60 it changed nothing on this machine, since the term for bursts was always the larger.
  The earlier search had found the result "flat" for that reason.
- That a gateway's 1 Gbit/s could be priced like the holders. It is 14% busy, and yet its price was what kept fog coarse.
  Bytes count as pending while they are still being drawn, so only a large share of them is now felt.
- That the first frame after a quiet spell is a lone user's. One fog overview took a third of a second of the whole fleet
  for nothing that could be seen, just as six close views arrived. Other streams that are open and recent now count as company.
- That two seeds' runs showed hot cubes on very slow triples. They were run on a kept cluster, whose speeds the new seed had
  dealt afresh. So they measured something else: placement that ignores speed costs about 3 dB (38 against 41).

## On slower cores

The lower prices were tuned at one speed, with a steepness of 30. Timed in turn with the first version on cores of half that speed,
`3b757ce` had a median 7 dB better, and a **headline 3 dB worse** on all three seeds (13.8, 12.9 and 15.6 against 16.4, 16.7 and 19.2).
The fleet ran so full that refinement was handed back, the [overload rules](overload.md) took over, and hard views ended as their floors.

| simulated headline, four seeds | at 1.5e8 a core | at 3.6e8 |
|---|---|---|
| steepness 30 | 14.2 | 44.1 |
| fewer previews (`preview:3`) | 19.8 | |
| later overload rules, and fewer previews | 24.1 | |
| steepness 45 | 24.2 | 42.9 |
| steepness 55, and `preview:15` | 24.6 | 42.0 |
| steepness 60, from a backlog of 5% on | 22.5 | 43.7 |

`4436b3f` has 55, from 2.5% on, and gave 24.1, 27.2 and 28.1 on those cores. The wrong guess was the first version's again: that a figure tuned on one machine holds on another.

## What is left

A floor is about 80 tasks of 90 ms, and ends with the slowest. Gateways hear of each other's orders only with a holder's
next report, so two floors often pick the same holder. A task came back a median of 50 to 90 ms after its expected time, and
a tenth of them 200 to 500 ms after (on that mismatched cluster).

## Telling the other gateways

That last guess was right. A holder now tells every gateway at once when an order has added 30 ms of urgent work. And since floors choose among
the holders of level-3 regions, those got 110 copies, paid for by the fourth copy of level 1.

| simulated at 3e8 a core | first picture p95, ms |
|---|---|
| before | 569 |
| news of load | 520 |
| and `region_copies` 3,10,110 | 470 |

With 64 MB blocks the copies change no quality (28.6 against 29.0 dB, and 16.3 for both over 20 timesteps), and cold first pictures come 150 ms sooner.
