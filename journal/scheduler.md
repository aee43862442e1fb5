# A smaller scheduler

This replaces the rules that [pricing](pricing.md), [floors](floors.md), [previews](previews.md), [overload](overload.md) and
[stragglers](stragglers.md) describe. Their values are those of 0.2.0.

## The problem

0.2.0 had about 60 rules and 200 numbers, with a price curve fitted by random search to one simulated workload. A new seed on slower
cores gave 20 to 23 dB where the tuned seeds gave 30 to 32. It had seven ways to send work again, threw a whole finer pass away for one
missing block, and knew nothing of holders' links, of disks or of the gateway's own loop. An idle cluster admitted frames and returned them empty.

## What was built

| was | is |
|---|---|
| A floor and one finer pass, or a special single pass | A list of passes. A later one shares the slots whose levels stay. |
| The largest of three fitted curves, "company", three "crowds" | One price for each of four resources: an integrator on its backlog, plus a proportional term |
| Retry, hurry, rest, fall back, rescue, insure, hedge | `SlotRecovery::review`: the finest drawing that is in time and worth its price |
| The pass with fewer missing blocks | The pass with the least expected error, where a hole weighs a hundred times its own |
| A margin of 1.15 to 5 on a forecast | The floor begins, and the verdict comes at 130 ms, from its first answers |
| A constant stretch of 1.35 | One over the share of the fleet that more urgent work leaves, as measured |
| A gate for frames on a narrow link | The link's price |
| 10% of the blocks sent however late | None sent that is forecast to need over 1.25 times the time left |

## How it was measured, and how little that is worth

The figures below are from the simulator: 600 holders, two or three seeds of 20 s, in the score's own decibels. *Fast* is 3e8 effort a
core-second, and *slow* half of that. Seeds differ by 3 dB of headline, so only larger steps mean anything. The rows are from the day of
writing, each against the row that it names, and not from the final code. The machine was too busy for real runs to decide between
variants: the one that was tried had a load of 70, and its gateways starved. Runs on [100 separate machines](real-machines.md) found the faults in the last section.

## What each rule gains by itself

| change | fleet | headline before | after | also |
|---|---|---|---|---|
| A first try is due 0.4 s early, so that it is handed back while something can be done | fast, fixed price | 39.7 | 45.1 | slow: frames with holes 20 → 3 of 200 |
| Such an early hand-back is no event unless a second try has no hope | fast | 41.5 | 41.8 | It costs nothing, and keeps events true. |
| Work that passes the queues pays 20 times the price | fast | 39.7 | 41.7 | slow: 0 → 4.8 |
| Leaving out the floor when it is dear, against always drawing it | slow | 0 | 13.4 | median 10.2 → 33.2. The sketch that we began from deleted this rule. |
| A drag's pictures are further apart when the backlog is long | slow | about 17 | 24.0 | Drags' floors had been 13% of all effort. |
| A piece that is late only through others' work may pass them | slow | 22.2 | 24.0 | within the noise |
| 2√n blocks may be tried though late, against 0.5√n | slow | 23.2 | 24.0 | within the noise |
| Urgent work counts 0.3 of the queue that it passes, against all of it | fast | 42.2 | 39.7 | first picture 693 → 470 ms, which is why it stays |
| Hedging only a pass's tail, within a budget | four times the load | 10.6 | 11.2 | hedged work 30% → 9%, median 18.1 → 20.0 |
| A whole pass may pay to be pressing | slow | 17.8 | 19.9 | The worst frames had been hard ones with no room, behind easy ones. |
| Hedging at all | slow, fixed price | | | frames with holes 35 → 20 of 200 |

| tried and deleted | result |
|---|---|
| Urgent work avoids slow holders by a fixed extra effort | 24.1 against 24.0 |
| Multiplying the backlog that prices see by the stretch | 37.2 against 38.9 fast, and 13.7 against 16.8 slow |
| No single pass while a floor would take over 0.6 s | No change at all |
| A grain of 0.05 s for finer passes, and not 0.15 | 40.4 against 39.7 |
| Pricing a level-3 backup like any other, if a floor stands behind it | Right only while holes could be traded for detail. See below. |

## The controller is not as good as the right constant

| fast fleet | headline | slow fleet | headline |
|---|---|---|---|
| log price fixed at 3 | 21.2 | fixed at 9 | 0 |
| fixed at 5 | 39.7 | fixed at 11 | 0 |
| fixed at 7 | 41.1 | fixed at 13 | 9.7 |

So a price that is a little low is a disaster, and one that is a little high costs little. The right value differs by a factor of 3,000
between the two fleets, which is why a constant cannot serve. The controller finds it, but takes 3 to 4 s from a cold start, and the frames
of those seconds are most of the worst 5% in a run of 20 s. In the simulator the new scheduler was level with 0.2.0 on the fast fleet (40.5 against 39.9) and **behind it on the slow
one** (15 to 24 against 25.3). Later rows cannot be held against 0.2.0's, since a task now counts 50,000 of effort, as real holders showed, and not 15,000.

Near saturation, quality is very steep in effort: 15% more effort is 4 dB. Most of a frame's cost is that of level 3, which no scheduler can save.

## Wrong guesses

- That a backlog of 0.15 s would be a good target. A few long pieces on hot holders make that much by themselves. The price swung between e⁶ and e¹⁴ with the fleet 73% busy, and the headline was 30.
- That a price could bound hedging, with no budget. Just after a start the price is zero. Real floors come back later than forecast, so every task looked overdue, and floors were drawn twice.
- That telling holders the true deadline was the honest thing and cost nothing. It cost 5 dB: they then hand work back when it is too late to recover.
- That choosing by expected error alone would end the cliff. On noise, level 3 is so bad that a picture with holes wins, on an idle cluster. The promises forbid that.
- That a piece which had come back could be kept while its neighbour fell back to the floor's larger piece. Its siblings would be coarser than later blocks with no event to excuse them.
  So the cliff is still there when a piece has no picture at all, and the work goes into making that rare.
- That the trial would see a costly transfer function by itself. A holder's first turn was then longer than the trial. It now draws a quarter turn of a long task first, and reports a surprise at once.

## What separate machines showed

- Warm and cold, the worst frames had nearly all of their finer pass back, and ended as their floors for one to five backups that were still out. A cold backup takes as long as the cold floor did,
  400 to 1,700 ms, and had been given 250. The time for backups now follows the floor's, and the last one goes to two holders. Neither was measured by itself.
- At five times the load, floors alone filled the gateway's link. Pieces now grow with that link's price. Not measured by itself.

## Not built

Prices kept by each holder, which would make hot holders dear and idle ones free. A queue ordered by value. Reading ahead for a sweep.

## On real processes it was worse than 0.2.0

[stability.md](stability.md) has the causes and the cure, which undid three rows above: passing the queues, by a piece or a pass, and the time for backups that followed the floor's.

Timed in turn on quiet cores without AVX-512, `2187345` had headlines of 0 to 5 dB and medians of 33, with late frames, where 0.2.0 had 26 to 32 and 40 with none.
Its gateways used 3.7 cores against 2.5, and 3% of blocks were excused against 0.2%. Tiles, borrowing and the new delivery went in together with it, so the cause is not isolated.
The simulator had warned of this on its slow fleet, and we went on regardless.

Close views on 48 holders with blocks of 256, 25 s, one run each, always with a floor:

| change | headline | median | excused |
|---|---|---|---|
| no borrowing | 13.1 | 24.5 | 11% |
| and large bricks decoded whole while memory is plentiful | 12.8 | 30.4 | 12% |
| and borrowing | 11.2 | 21.4 | 13% |
| borrowing only at a low price, and handed-back work raises the price (chosen) | 13.9 | 30.2 | 7% |
| no borrowing, and handed-back work raises it 2.7 times as fast | 12.3 | 25.9 | 6% |

0.2.0 has a median of 39 on the whole of that workload. Blending is off by default, since on [separate machines](real-machines.md) it cost 10 dB of the median.
