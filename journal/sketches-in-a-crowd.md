# What a crowd's holders spend their time on

## The problem

[On 480 machines](where-the-time-goes.md) sketches were a third of the holders' work, and four fifths at four times the load. Their pieces were ordered 2.4 times each, and most poor frames had lost their passes.
[On one machine](crowds.md), at 100 frames a second, the median was 25 dB. The simulator showed the first of these but not the second, so it could not choose between cures.

## A quarter of the crowd

A whole crowd needs 32 cores. A quarter of it fits on eight: 150 holders slowed 12 to 120 times, six gateways, 25 settled frames a second for 25 s, and 32,768 blocks of 16³.
Two runs of the old scheduler gave 14.4 / 23.8 and 16.1 / 25.1 dB (headline / median), which is much like the whole crowd. The second logged its timings.

| for each settled frame | |
|---|---|
| what the slowdowns allow | 205 ms |
| casting and packing, finer passes | 59 ms, for 216 tasks. About a fifth of those were in passes that were given up. |
| casting and packing, sketches | 29 ms, for 32 tasks in 11 pieces |
| decoding and reading | 11 ms |
| the rest: 90 orders, 40 cancels, and the answers of 118 turns | 66 ms |
| idle, mostly on the slowest holders | 41 ms |

So a message costs such a holder over 0.2 ms, and the simulator charged nothing for it. It now has `--message-us`, and its holders measure their speed as real ones do.
With 200 µs and `--core-effort 3e8`, which were chosen by the small run, it came close to the whole runs of 0.5.0. The simulated runs are 10 s long, with one seed.

| | real | simulated | simulated before |
|---|---|---|---|
| 40 frames a second: headline / median, dB | 26.1 / 34.7 | 28.0 / 33.7 | 39.2 / 46.1 |
| 100 frames a second | 18.9 / 24.7 | 19.4 / 24.7 | |
| there, first picture; gap in a drag, p95, ms | 450; 350 | 409; 300 | |

The last column also has the default core, which is half as fast again.

## Drawing less twice

All tables from here on are simulated. Each row adds to the one above, unless it says otherwise. One seed moves by about 0.5 dB of median and 1 dB of headline for any change at all, so small steps mean little.

| change | 40 frames/s | 100 frames/s | a sketch's tasks there | its first picture, p95 |
|---|---|---|---|---|
| before | 28.0 / 33.7 | 19.4 / 24.7 | 23.9 | 409 ms |
| No sketch goes to two groups | 29.2 / 34.6 | 20.2 / 25.1 | 18.7 | 456 |
| An overdue sketch stays with a holder that is nearly through | 29.5 / 35.0 | 20.7 / 25.3 | 16.1 | 486 |
| A second finer pass pays ten times the price | 29.1 / 35.4 | not run | | |

Two groups are kept while holders are cheap, since at ordinary load they make the first picture sooner for nothing.
Passes were also given up with 4 of 83 pieces open, at 1.4 s. One that is half done is now mended. That was not measured alone.

Whatever was saved, the fleet only became less busy: 79% where it had been 84%. The price follows the busiest holders, and those were as busy as before.

## A price for each holder

We expected to need a controller for each holder, and a planner that weighs detail by whose time it takes. But the ranking fixes which blocks come first, so the planner has little choice of holder.
The choice is in the work that many could do: a sketch has a hundred candidates, and level 2 has ten. It went to whoever would finish first, which was the fast holders that also have most of levels 0 and 1.

So a holder's price is just its usual wait, and it steers only that choice. An order also counts three times as much as before against a further task.

| | 40 frames/s | 100 frames/s | busy there | first picture; drag, p95 |
|---|---|---|---|---|
| without | 30.1 / 37.6 | 21.3 / 26.3 | 83% | 422; 317 ms |
| **with** | 30.0 / 38.5 | 21.5 / 26.9 | 90% | 388; 261 |
| and `crowding` 1, not 2 | 30.6 / 38.5 | 21.5 / 27.5 | 95% | 402; 290 |

That is another seed than above. `crowding` stays, since it was set for hot blocks on real nodes, and we had no such run.
A sketch's price needs a random part. At 100 frames a second, widening the scatter from 10 to 60 ms alone took the first picture from 497 to 455 ms, since six gateways had been choosing the same holders.

## The forecast was wrong for large regions

With true blocks on 480 holders at four times the load, the fleet was half idle and first pictures took 0.85 s. We printed each task's forecast beside its outcome.

| a sketch's piece | forecast, ms | took |
|---|---|---|
| up to 8 blocks | 69 | 92 |
| up to 64 | 102 | 155 |
| larger | 176 | 440 |

Holders measured what a brick cost for each byte of the whole brick, however little of it a task drew. So each piece of a region was forecast at the mean of all pieces.
Whole regions seemed cheap, came late and were ordered again, and splitting one seemed to cost eight times its reading. Both sides now count the blocks that are drawn.

| two seeds, with fewer bits | ordinary load | its first picture, p95 | four times the load | under 30 dB | first picture | passes given up for 100 frames |
|---|---|---|---|---|---|---|
| before | 38.3 / 45.3 | 877 ms | 24.8 / 35.3 | 12% | 1,207 ms | 19 |
| Reading by what is drawn | 38.9 / 45.8 | 582 | 32.0 / 37.8 | 0.2% | 765 | 5.4 |
| Each holder's own share of urgent work stretches its forecasts | 40.7 / 46.0 | 617 | 31.7 / 38.6 | 0.9% | 795 | 4.4 |
| A price for each holder | 40.0 / 46.2 | 616 | 31.7 / 38.9 | 0.9% | 783 | 4.9 |
| **Any task counts a sixteenth of its brick** | not run | | 30.6 / 38.3 | 1.2% | 1,070 | not counted |

The last row is a loss here, and we keep it. A real task has costs that do not shrink with it, such as a seek, and these runs have none. After many tasks of one block, a whole region would have seemed 512 times too dear, and frames would have been refused.
A fit of both terms by each holder would be better. The simulator's reading is in proportion to the blocks by construction, so it flatters this change. **It has not been timed on real holders with large blocks.** One run of 30 frames on nine, with blocks of 128³, refused none.

## On real nodes

We ran the quarter of the crowd again, on eight cores of a machine that was building and testing. No run had a violation, a refusal or a hole.

| seed | scheduler | headline / median, dB | first picture; drag, p95, ms | holders' cores | what else happened |
|---|---|---|---|---|---|
| 8 | old | 15.1 / 24.0 | 492; 271 | 3.4 | a load of about 85 on 32 cores |
| 8 | new | 15.6 / 24.4 | 573; 335 | 3.5 | the same, and holders were converting their packs from the old run |
| 7 | old | 14.4 / 23.8, and 16.1 / 25.1 | 513; 302, and 431; 236 | 3.6 | a load of about 40 |
| 7 | new | 12.7 / 22.3 | 1,015; 579 | 2.8 | a load of 177, and compilers on those eight cores just afterwards |

The simulator promises 2 dB of median here. Holders yield to other programs, and in the last run the fastest used 53% of their allowance where they had used 88%. So these runs show neither a gain nor that there is no loss.
The new builds also have other changes.

The whole fleet was later timed in turn at 40 frames a second, on a quiet machine without AVX-512. The median gained 1.6 to 3.4 dB, and first pictures came up to 90 ms later.

| seeds 30721 to 30723 | headline, dB | median | first picture, p95, ms | drag, p95 |
|---|---|---|---|---|
| `1649f911` | 19.7, 22.5, 23.2 | 27.5, 29.1, 29.7 | 382, 343, 350 | 258, 247, 247 |
| `c80aad92`, which has this page's changes among others | 23.2, 23.3, 23.6 | 30.9, 31.9, 31.3 | 392, 399, 443 | 274, 264, 284 |

## Tried and left

| change | result |
|---|---|
| At most two live tries for each stripe | Nothing measurable. Three scripted tests then had holes or lost a backup, such as a small sketch whose first two holders both stall. |
| Never give up a pass | 18.7 / 29.7 fell to 12.9 / 28.5 at a quarter of the crowd. |
| Give up none in the second half of a frame | Two scripted tests: its retries flood holders that have slowed down. Not timed. |
| A frame that still has only its sketch orders a small pass that passes the queues | 20.2 to 20.4 dB at 100 frames a second, and nothing at 40. |
| No news of load between heartbeats | 26.5 to 26.8 dB, and drags 23 ms slower. Telling only gateways that have work there saves nothing in a crowd, where all do. |
| Sketches in pieces of 80 ms, not 30 | A third fewer tasks and 0.5 dB at 40 frames a second, for a first picture 60 ms later. |
| `target` 0.45, or `favour` 4 | Up to 0.9 dB of median for the first. The second lost 2.6 dB of headline at 100 frames a second, in the first seconds. |

## One function for refusals

Thirteen places refused frames. They now say what a frame lacks, and whether that is certain or a forecast, and one function decides. No rule went: they were only gathered, and each has a scripted test.

A refusal had been seen once on busy cores, of a view that another user got at the same moment. Its log is lost, and overloading one core gave only late refusals of another kind.
But reading the code showed one way to it, which a scripted test now plays. A shared sketch has the earliest deadline of its frames. If one client's link seemed narrow, as when it answers pings late, that sketch failed, and all its frames were refused.
We do not know that this was the refusal that was seen.

## Sending the list of holders

Each join sent every holder the whole list: for 3,000 holders, 3,000 entries to each. Holders already merged what they were sent, so they now get the entries that changed since the list that they have.
Each still writes its whole file. This was tested, and not timed.

## What is left

- At 100 frames a second, three quarters of a pass's cost is its tasks, and regions decide how many those are. Larger regions for small blocks, or cheaper messages, would gain more than any rule here.
- An overview's sketch still reads all of level 3. Only coarser levels can end that.
- A pass whose last piece has no picture is still lost, for 4 frames in 100 at four times the load.
- Planning is still on the loop. [Feedback in a crowd](feedback-in-a-crowd.md) goes on from here.
