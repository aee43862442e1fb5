# Where does a large brick get decoded?

With blocks of 256³, tasks that were forecast for 0.4 s were still out after 2 s, while half of the fleet idled. We took it for the cost of decoding tiles.
A profile said otherwise: decoding was 6% of the drawing threads' time, and clearing fresh huge pages 43%.

| one brick of 67 MB, on these virtual machines | ms |
|---|---|
| decoding it into memory that is in use | about 8 |
| first touch, in pages of 4 KB | 40 |
| first touch, in huge pages, which the host has taken back | 240 |

A holder that is slowed ten times thus stood still for 2.4 s, floors included. The rule that had brought this on, to decode a large brick whole while memory is plentiful,
had itself been measured as a gain: before it, a brick was kept in part, and decoded into fresh memory again for each view that needed more.

Close views on 48 holders, one seed. Runs of one setting differ by 3 dB.

| design | headline | median |
|---|---|---|
| decode whole and keep, on the drawing thread (60 s; the others 30 s) | 10.5 | 24.6 |
| tasks decode into reused memory, and every brick that was used is kept at the next idle moment | 14.2 | 30.0 |
| the same, but only from its eighth use (chosen) | 14.2, 14.7 | 27.4, 27.3 |
| that, without borrowing | 18.2, 14.7, 17.2, 15.4 | 30.6, 31.2, 27.3, 28.6 |
| 0.2.0 | 14.0 | 26.6 |

The second design spent 35% of the fleet's processor time on memory that it mostly did not use again. The third stays for that reason, and not for its figures.
We spent a quarter of an hour chasing 0.2.0's published median of 39 before we ran 0.2.0 on this seed.

What is left there is capacity. The holders of the central blocks are 97% busy, and a loan of tiles from them costs about what it saves. So the gain that a loan
must show now grows with the price.

The reused memory was at first limited to half of the cache. With caches of 25 MB that was less than one brick, so every task paid for fresh pages. Lifting that
took 100 cold machines from 28.6, 30.9 and 29.5 dB to 32.8, 32.6 and 27.5, on other seeds and with other changes between them.

## A pool of pages

The spare buffers served only bricks that were drawn once, and only if one buffer was large enough. Cells, occupancies and kept bricks took fresh pages, and a brick that left the cache gave its pages back to the system.
A task with over 160 MB of bricks paid for fresh pages every time, or kept its bricks just to have something for them.

Now all of those come from one pool, which splits and joins runs of pages, and none is cleared by the program. That replaced the spare buffers, and the rule that kept a brick because the spares were out.
Letting the C library keep everything would have been one call, but small allocations would pin the large holes between them, and an owner's limit could not be kept.

With the pool told to keep nothing, a cold block of 4 bits takes 5.8 to 7.2 ms for shells and 14 to 18 for fog. With it, they take 3.9 to 4.0 and 11.4 to 12.1, in three runs each.
Those fresh pages had just been freed, which is the cheap case. The pool was not timed against the spare buffers by itself.

In close views on 48 holders, clearing pages is now 7.5% of all the nodes' time in the first minute. Much of that must be the cache, which filled to 800 MB on the busiest holder, and whose pages are touched while no task waits.
Those steps later proved to stall holders, so [large rounded bricks are no longer kept](cache-of-parts.md#why-the-cache-was-not-enough).
