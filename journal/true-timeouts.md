# When a frame may say that its time ran out

## The problem

A `timeout` is true only if at most 250 ms and twice the frame's real delivery were left. 0.3.0 stopped drawing by guesses: the largest PNG, a
later frame's slot, the slowest recent composing. Scripted tests showed `timeout`s that ended hundreds of milliseconds early. Two more kinds were untrue. Work that had been sent
with no hope was listed if nothing better was. And a draft with holes was sent later with its `timeout`s redated, though its holders had answered meanwhile.

## Options

| option | outcome |
|---|---|
| Hold a finished PNG until its events are true | Not built. It makes the delivery longer, and the frame no better. |
| Judge at departure, by the real size, and draw on if time is left | Exact, but a frame could leave the state `composing`. Left for a new delivery. |
| One gate where events are made, by a time that rests on measurements alone (chosen) | Detail that lacks its event is dropped, and a floor with such holes is refused, late. |

The gate alone would drop detail from ordinary frames, whose margins added up to a little over 250 ms. So the allowance for lost packets now ends where the promise does.

## Wrong guesses

Each was found by holding real frames to the promise's own formula.

- That a frame's last time to compose bounds its next. For a small picture it is mostly a wait for a thread, and `timeout`s ended 10 to 30 ms early. It now counts for huge frames only.
- That a ping's round trip, or a probe's rate, is the link's. With a busy Python client they are the client's. Only the kernel's round trip, a timed frame and a stated link count.
- That a frame with a draft can draw until the promised time whatever its way out needs. The planner then spends time that the PNG needed. It now risks only 40% of its margins.

## What it costs

`collaboratory` on 32 cores without AVX-512, `15da1b3` and `813a8e0` in turn. Headline / median in dB:

| seed | before | after |
|---|---|---|
| 10111 | 14.2 / 30.9 | 0 / 15.4, 19% refused, 46 holed, 5 late frames, 16 late refusals |
| 10112 | 14.6 / 33.0 | 15.6 / 32.9 |
| 10113 | 16.1 / 33.7 | 16.3 / 31.6 |

In the first run after, the machine's cores waited 2,949 s for their host, against 17 to 522 s in the others, and the recorder lagged 85 ms. It compares nothing, but shows what a starved
cluster does. Of the simulator's first 150 random scenarios, seeds 100 and 115 got a late refusal where they had holes. With [a cheap floor](fewer-rays.md) all 150 pass again.
