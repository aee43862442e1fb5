# A link that is narrower than it seems, or just narrow

[overload.md](overload.md) has the first round on 100 Mbit/s, which ended at a headline of 9 dB. Simulated figures here are means of
4 to 12 seeds. "The checker's traffic" means that a throwaway patch fed the simulator the outside checker's requests and volume.

## Noticing a choked link

On [real machines](real-machines.md) a gateway's link carried a quarter of what its probe had measured, and dozens of frames were late. Throughput
alone cannot tell a choked link from an idle one, and overdue tasks cannot tell it from slow holders. So holders stamp each answer, and the
gateway keeps each holder's least offset. That needs no agreed clocks. When many holders' answers wait long, what comes is all that the link carries.

| simulated, 200 Mbit/s | headline without, and with | frames with holes, of 400 |
|---|---|---|
| the probe is right | 28.6, 28.6 | 0, 0 |
| it overrates the link twice (`--flattery 2`) | 0, 29.2 | 63, 0 |
| four times | 0, 30.8 | 67, 0 |

**The first window was too short.** It was 300 ms, and passed those simulations. On real processes at 100 Mbit/s the figure then fell to 5.5
of 11 MB/s, and 2.5% of requests were refused. Bytes count when their answer ends, and large answers that share a link end together. The
simulator showed it only with the checker's heavier views (13.9 dB against 15.8). The window is 600 ms now, and the figure rises at once on evidence.

## Counting bytes where they arise

Bytes were priced by the pixel, with a typical depth for each level. But a region's *first* finer block splits it into eight partial images, and
its other blocks cost no more. So a plan with a little level 1 paid for little, and took nearly all of level 1's bytes. `Lineup` now sums the
partial images that each prefix of the ranking adds.

That made the cost lumpy, and showed a second fault. The search bisected for a price, and judged a frame's need by its error *after* buying, so
a hard frame that could just afford level 1 was no longer needy, and did not buy it. Error and toll are now minimised together.

| simulated, 100 Mbit/s | headline | median |
|---|---|---|
| bisection (`d9bbc23`'s search) | 11.8 | 28 |
| descent from each uniform level | 18.0 | 42 |

An auditor's brute force then found that descent missed the best cuts in 10 of 200 small markets, by up to 40%. A coarse survey of all three
cuts comes first now. It changed no simulated figure.

## How much room to keep

A frame that finds the link booked gets its floor or a refusal, and those frames are the headline. The price of the last of the link was searched for
with random paired perturbations, on new seeds at each step, and judged on ten other seeds of the checker's traffic.

| headline and median | 100 Mbit/s | 250 Mbit/s | 1 Gbit/s |
|---|---|---|---|
| cheap (`3118a11`) | 15.7, 37.5 | 37.9, 48 | 39.0, 47.9 |
| dear (chosen) | 19.1, 32.7 | 32.6, 47.8 | 39.0, 47.9 |
| dear, but falling faster as the link widens | 17.3, 33.1 | 33.7, 48 | not run |

No setting won both. The dear one has a fifth of the frames with holes, and a hole costs a user more than 5 dB above 32.

## What lost

| idea | result |
|---|---|
| The whole volume as one level-3 region | A floor takes 0.66 MB, not 1.6, for 3.5 dB at 100 Mbit/s. But first pictures on wide links come 140 ms later, and with 64 MB blocks no holder has room. A throwaway patch. |
| Larger regions at levels 1 and 2 | Too few holders share a close view. A throwaway patch. |
| A code that checks its own error | See [partial-images.md](partial-images.md). |
| Blending on holders (layout D) | Not built. It is the one design that would lift this limit altogether. But a frame has up to 500 drawers, each of which would need a standing TLS connection to its blender, and one straggling blender would lose the whole finer pass. |

## A sketch behind an export's results

Beside an export on 10 Mbit/s, a frame with 5 s came wholly black in 4 to 6 of 24 runs, if its holders had many cores. Their threads had each drawn a wide stripe at once, so megabytes waited for the link.
Urgent work was drawn only while less than 0.2 s of results waited, although its own would have passed them all. Now only urgent bytes count against it, and none of 72 runs was black.
