# Admission: a verdict in 130 ms, on a forecast that can be four times too low

The audit of 0.3.0 found an idle cluster that admitted a frame and returned it nearly empty, suggested limits that were refused again, and late refusals.
All figures here are single runs on six cores that other work shared.

## How wrong a forecast is

52 requests, one at a time, on 18 holders slowed 10 to 100 times. The surprise is the effort that holders had reported by the verdict, over its forecast.

| transfer function | surprise |
|---|---|
| The default, layers, fog, high opacity | 0.3 to 1.1 |
| A wall of two points | 1.2 to 1.7 |
| A comb of 1,024 points, not yet learnt | 4.2 to 4.4 |

The score does not count the pieces of the transfer function that a step reaches. To teach it would change the ranking, so admission has to bear the error.

## The suggested limit

It came to 3.6 times the forecast. But the verdict asks for 1.25 times the true time plus twice the backlog, which on an idle fleet is the frame's own.
So a surprise of about 2 was enough to be refused again. At 8 times the forecast, one of six
refusals in `audit.py 934 idle` was still followed by another, 209 ms short of 4,788, since holders report the surprise in their backlog too.
The suggestion now allows for that, and comes to about 12 times the forecast on an idle fleet.

| option | verdict |
|---|---|
| Try every floor before refusing it | Refusals would cost work just when the fleet is overloaded. |
| Honour a suggestion, whatever the trial shows | Trades a refusal for holes. |
| Allow for five times the forecast only in a look that is new | Not built. It needs another rule, and a long limit costs little: a frame ends when no detail is worth its price. |
| Allow for five times the forecast | Chosen. |

## What the trial missed

- **A floor that can wait.** Its pieces are a fifth of the limit long, so even one stripe can outlast the trial. In both such trials, holders had reported under 0.1%
  of the effort, against 2 to 60% for most urgent floors. Its first piece is now as short as an urgent floor's.
- **Work that was handed back** and had no hope elsewhere was owed by nobody, and so counted as done. It now counts by its effort. A first version counted
  the queue that it had been expected to wait in too, and refused frames whose holders only declined for a spell.
- **The finer pass** ran beside a floor that can wait, at the same priority. With a limit of 13.4 s, 158 of 220 blocks were still missing: holders that had done
  their part of the floor went on to level 0. A heavy floor now has the fleet to itself.

Silence looked like evidence, but is not. A holder that is on pace says nothing until it has 48 kB, and a stripe that is overdue at the verdict bounds the
surprise only by about 1.5.

Leaving the frame's own work out of the verdict's backlog would refuse fewer frames. But floors mostly ended 1.3 to 3 times later than their own work
foretold, so that margin stays.

## Refusals that were late

Users on 5 Mbit/s got refusals after 261 and 294 ms where 260 is allowed, though the gateway had decided all of them within 112 ms by its own clock.

| what it did not count | now |
|---|---|
| The request's wait in the kernel, while the gateway had no processor | `TCP_INFO` tells when the last bytes came, and the frame's time counts from then. |
| The request's own time on the link | It brings the verdict forward. |
| The turn of the loop that writes the refusal | The margin grows with the loop's lag. |
| A picture that was queued but not yet being written | It counts as on the link. |
| A picture under 64 kB, which has no pings of its own | An earlier pong no longer declares the link free. |

The same workload then had no late answer in 209 requests, against three. But the machine was also quieter: the client's worst stall was 28 ms, against 190.
The price is that a lagging gateway sheds fewer frames. A request that has already missed its limit when it is read starts its time anew.

`dlvr simulate --seconds 25 --core-effort 3e8` gives the same figures before and after: 250 of 250 served, and a headline of 36.8 dB.
