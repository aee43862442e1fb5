# Ten times the users

## The problem

At 40 frames a second from a cold start, the worst twentieth had 17.6 dB, and at 100 it had 16.0, although the medians were 37 and 27. The fleet was full in both.
So the worst frames lost 10 to 20 dB to the way in which it was shared, and not to its size.

## How it was measured

600 slowed holders and six gateways on 32 cores with AVX-512, restarted for each run of 15 or 20 s, with one seed. Other programs took up to 4 cores.
Such short runs give the cold start three times its weight. They were used for tuning, and the fresh seeds of [the benchmarks](figures-before-0.6.0.md) are the check.
A cell has the headline and the median in dB.

## What each step gained

| step | 40 frames/s | 100 frames/s |
|---|---|---|
| `a02e061` | 17.7 / 37.6 | |
| Base price 5 and surge 50, for 3.3 and 20 | 24.5 / 37.9 | 16.0 / 27.5 |
| In place of that: cheaper tasks (below), a bounded surge by the frame's whole time, and three times the gain | 27.8 / 38.7 | |
| `favour` 3, for 1.5 (we took 2.5) | 28.5 / 38.8 | 16.2 / 26.0, and 14.9 / 27.1 |
| Gateways agree on prices, and count frames together | | 19.7 / 27.4 |

The third row is seven commits, which were run together. A run takes 90 s and is good to about 1 dB, and most of them are worth less than that. The profile shows them apart.

**The gateways did not agree.** The manual said that they must, since they see the same holders. But each adds its own overdue tasks and hand-backs to the sum, and two sums of slightly
different inputs part for ever. After 15 s the logarithms of the six prices were 14.6, 14.0, 26.4, 17.1, 26.8 and 13.5. The two dear gateways drew nearly all the poor frames, at 13 to 15 dB.
Gateways have no connections to each other, so holders pass the figure on. The six then stayed within 0.5.

**A backlog tells of a crowd too late.** In the first 0.5 s, 50 frames bought 1 s of the fleet. The next ones found no room, or lost their passes. The count of frames is known before any of them refines.
With it, the longest backlog fell from 0.99 to 0.55 s, and the passes that were lost or given up from 73 to 4. The two changes share one message, and were not measured apart.

**A price by the time that is left punishes the poor.** The surge was the square of the backlog over the frame's remaining time, so a frame that had got nothing paid more at each try.

## In turn

At 10 frames a second, on a fresh machine without AVX-512. A cell has the headline, and the cores of holders and gateways.

| seed | `a02e061` | `073313ef`: all of this page, reading ahead and shared frames |
|---|---|---|
| 30201 | 23.3 dB, 12.7 + 4.4 | 35.2 dB, 11.9 + 3.7 |
| 30202 | The recorder lagged 11 s | 37.7, 10.9 + 3.4 |
| 30203 | 42.2, 12.8 + 4.4 | 41.9, 10.8 + 3.3 |

So a settled frame still takes gateways 330 to 370 ms, where it took 440 and the aim is 100. Heartbeats and their acknowledgements are about half of the packets at this rate.
The first seven commits alone were level on one seed (38.8 dB both), and gave 22.7 / 31.5 at 40 frames a second on that machine.

## Where a holder's time goes

At 100 frames a second, in cores, of 19.5 that the slowdowns allow:

| | cores |
|---|---|
| The vector kernel and packing | 4.8 |
| Finding boxes, and other set-up | about 2.3 |
| Decoding | 1.2 |
| The drawing threads in the system's kernel and the C library | 3.6 |
| The event loop: TLS, the socket, the queue. About 1.3 of it is heartbeats. | 6.1 |

So the roofline, with free tasks, is four times the drawing that is done. A task there draws for 0.4 ms, and its order wakes a process whose caches are cold.
A piece of level 0 or 1 has three holders of 600, so an order seldom has a second task.

| change | by the profile |
|---|---|
| Small bricks are ranked only once the cache is full | The loop's trees took 0.35 cores at 40 frames a second, and now take 0.15 at 100. |
| News gets 2% of a holder's processor; a task counts 110,000 of effort, not 50,000; a pass prefers holders that it already has | 119,000 packets a second fell to 90,000, and the loop from 6.1 cores to 5.2. |
| Regions under 2 MB are kept decoded without waiting for an idle moment | Not isolated. It needs eight uses, so 15 s hardly show it. |
| A gateway's network threads nap for 2 ms; wider vectors enlarge the rays | Gateways' other threads at 40 frames a second: 4.7 cores to 4.05. |
| mimalloc (not kept) | Nothing. Its `operator new` took the cache misses that `malloc` had. |

## What rays lose, by style

At 10 frames a second the six worst frames, at 37 to 39 dB, were all close views of thin shells with half the rays. Their error was forecast at 1 to 3, and their pictures showed 11 to 22, too late for another pass.
Only the same stream's next turn learnt from that. Now every view with that transfer function does.
The factor multiplies each level's own loss, which is less at coarse levels. So a large one may make level 1 seem better than level 0. Frames held to one grid have been seen to end on both; that was not traced.

## Tried and left

| change | before | after |
|---|---|---|
| At 40 frames a second, `patience` 3 and `target` 0.36: a third fewer second tries | 32.9 / 43.3 | 31.1 / 43.6 |
| Close views of blocks of 256³: a pass of a quarter of the rays before one that needs much of the time (`23215651`) | 21.8 / 48 | 20.3 / 48 |
| There, `risk` 2 | 20.6 / 48 | 19.7 / 48 |

The machine's cores measured a quarter faster in the first row than in the tables above. The other rows met 4 to 24 cores of other programs, so they show only that neither is a cure.
With such blocks, half of a pass's work is decoding, which fewer rays do not lessen. Hot blocks need more holders that keep them decoded.

## Wrong guesses

- That cold holders made the start so bad. The first seconds' profile is much like the later ones.
- That a high base price would do. With 12, the start was still lost: 17.0 / 26.2.
- That the simulator could do the tuning. It gives 23.1 / 31.2 at 100 frames a second, since its tasks have no overhead and hide no wait, and it is no quicker than real processes.
