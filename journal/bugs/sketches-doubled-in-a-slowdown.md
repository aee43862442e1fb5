# Frames that fit a sudden slowdown are broken by their own second tries

**Found by** `test_failover_at_peak.py`, in some runs, and traced by a model in a scripted scheduler. **Fixed in part.**

**How it shows.** Every holder slows down sixty times just as ten frames with a limit of 4 s come. Some have holes or are refused.

**Cause.** They are admitted at the old speeds, at which a sketch costs next to nothing. So each piece goes to two groups at once, and is sent again when it is overdue. The holders then have up to 3.3 times the work.

**What was tried.** Each cell is the frames of ten that are not whole, and the sketches' ordered work over what is needed. The heading is the share of the limit that drawing each sketch once takes.

| change | 30% | 50% | 70% | 80% | 90% |
|---|---|---|---|---|---|
| none | 0, 3.3 | 0, 2.5 | 1, 2.3 | 1, 1.4 | 3, 1.4 |
| `is_cheap_sketch` scaled by the fleet's slowdown since the plan | 0, 3.0 | 0, 2.5 | 1, 2.3 | 1, 1.4 | 3, 1.4 |
| no second tries of overdue work before the rescue | 0, 2.2 | 0, 2.2 | 1, 2.2 | 1, 1.1 | 3, 1.1 |
| no twins | 0, 3.0 | 0, 2.5 | 0, 1.5 | 1, 1.4 | 3, 1.4 |
| neither | 0, 1.1 | 0, 1.1 | 0, 1.1 | 1, 1.1 | 3, 1.1 |

**Wrong guess.** That the budget for a cheap sketch's second tries was to blame, since it rests on the old speeds. Correcting it saved no frame, and was undone.

**What real processes showed.** The script left out most of the cause. Six holders, slowed sixty times, have about 67 ms of processor each for a frame of 4 s, and a sketch takes 6 to 8 ms. Ten sketches should fit easily. The holders' logs showed where the time went:

- Each sketch was sent to all six holders within 0.3 s, and all took them in the same order. So the fleet drew one sketch at a time.
- A holder's first slow turn held up to seven sketches, and none was answered until it ended, after 2.9 s.
- Finer passes sent up to 2,000 tasks each, to be declined. A pass was never given up if it waited for disks, if its first tries were stuck in a long turn, or near its end. One holder spent 0.62 s on a turn of 1.2 ms.
- A POST's second pass was ordered with its sketch, at the old speeds.

**Fixes,** each on top of those before. The cases ran on four cores of a machine with a load of 50 to 250, which rose from row to row. So the rows show a trend and no more.

| change | cases with holes | the slowest sketch of a case |
|---|---|---|
| None, with only Python's two frames checked | 2 of 8 | 3.6 s in the one that was read |
| Second tries rank with backups (dropped: they then lost to older frames' backups) | 3 of 12 | |
| A task says which try it is, and holders take first tries first. All nine frames are checked from here on. | 4 of 8 | 2.5 to 4.1 s |
| A turn has one frame's urgent work, and a failing pass is given up near its end too | 1 of 28 | 2.1 to 4.1 s |
| No backup goes twice to a holder (dropped: a pass still sent 1,000) | 3 of 20 | 2.5 to 4.1 s |
| A pass is given up once a quarter of its pieces are declined at level 3 | 5 of 20 | 2.7 to 4.1 s |
| Small sketches are scattered over holders whose forecasts lie within 10 ms | 1 of 20 | 2.1 to 4.1 s |
| Every sketch has a head start | 0 of 20 | 1.7 to 3.6 s |

To book second tries apart on the gateway too saved no frame in the script, and was dropped.

**Cost.** The simulator's worst 5% at 40 frames a second had 37.5, 38.2 and 38.5 dB before, and 37.7, 38.2 and 38.3 after the fifth row. With scattering, the first two seeds had 37.3 and 38.6.
A POST's second pass now begins one sketch later, as a stream's always has. What that costs its picture was not measured.

**Still open.** Sketches that need 70% of the limit break, since their first tries were shared out when they seemed to cost nothing. `slowdown_test.cpp` has that as a strict expected failure.

**Tests.** `test_failover_at_peak.py` now excuses nothing. `SketchesThatAnyHolderCanDrawAreNotAllDrawnByEach`, `APassWhoseLastResortsAreHandedBackIsGivenUp`, `OneFramesSketchDoesNotWaitForAnothersInItsTurn` and `APostsSketchHasAHeadStartToo` hold the fixes.

## It came back

The test failed again on a machine of 32 cores: one frame's sketch never came. The last row above had left a margin of a tenth, which was too little.

The holders' timings showed that sketches took only 60 of their 400 ms. The first frames had their sketches after 0.2 s, and then ordered some 900 tasks of finer passes, by the speeds of holders that had yet to end a turn.
Those were taken, read for, lent for and handed back while the later frames' sketches waited. With no finer pass at all, the slowest sketch took 0.8 to 1.2 s.

Holders had 32 threads on eight busy cores. Each cell is the slowest sketch of a case, in seconds, over ten cases unless it says otherwise.

| change | slowed 60 times | slowed 120 times |
|---|---|---|
| None | 1.4 to 2.6 | all ten cases failed |
| No finer pass while holders report over 0.25 s of sketches | 1.7 to 2.3 | |
| That, and a holder wakes its threads one by one | 1.5 to 2.6 | |
| That, and a holder tells of a slowdown before its turn ends | 1.5 to 3.0 | |
| **No finer pass while most holders are 0.1 s behind with sketches, nor for a heartbeat afterwards** | 0.8 to 1.6, in eight cases | two failed |
| That, and threads are woken one by one | | two failed |
| That, and a slowdown is told at once too | | six failed |

That rule broke three scripted tests, in which no holder is heard from at all, or all answers are late by the same half second. So it now holds only while one of those holders is heard, and for a third of a frame's time at most. In that form the slowest sketch took 0.8 to 1.9 s, with a median of 1.1 against 2.1, and four of ten cases failed at 120 times.

**Wrong guesses.** One holder went on reporting its old speed for 1.7 s, and each order woke 32 threads, so we mended both first. Neither helped, and neither was kept.
The reported backlog is no use either, since it rests on the same old speeds. Only the gateway's own clock knows in time.

`NoFinerPassIsPlannedUntilHoldersThatAreFarBehindHaveReported` holds the fix. The cluster test is unchanged.
