# Reading ahead, and planning with what is in memory

## The problem

One user steps through twelve cold timesteps, 2.5 s apart, on 12 holders whose disks give 1.5 MB/s. The frames had a median of 20 to 24 dB, and the disks were busy for half of the time.
36 dB needs level 0 of about 55 blocks, or 33 MB. The disks can give 45 MB in a step, but fast holders have most of the blocks, so about 35.

The log showed three causes:

- A frame reads only from its arrival until it must leave time for backups: 1.3 s of the 2.5.
- The choice of cuts took every block for cold, and scaled that by what its first try found. So it could not have used what was read ahead, nor what a pass had read before it was given up.
- A pass that the disks handed back was followed by one with half of its *processor* time. That dropped rays, and read as much as before.

## What was built

| one seed, headline / median in dB | playback | disks' MB | 40 users on 48 disks of 20 MB/s, 30 s from a cold start |
|---|---|---|---|
| `a02e061` | 14.8 / 23.9 | 254 | 27.8 / 48 |
| With the first [prices for crowds](crowds.md) | 15.7 / 20.1 | 258 | 24.1 / 45.2 |
| All three cured, steps of 64 KB at the least, and a longer backlog for disks | 21.1 / 35.0 | 367 | 27.5 / 46.7 |

Other programs took 4 to 12 cores in these runs. The parts were not run apart. The second frame, which has the new plan and nothing read ahead, was planned for 28 dB, as the old ones were, so the gain is the reading.

An order that reads ahead is no task. As a task at the lowest priority, its bricks would be listed as coming, and a real frame would book no disk for them.

**A steep price is wrong for a few large frames.** With the holders' curve, the disks' logarithm swung between 4 and 14, and the frames at its peaks had 19 to 23 dB.

**Giving up a pass loses its place at the disks.** With the final prices, another seed of 60 s had 23.0 / 48, where `a02e061` had 29.1 / 48. 41 passes were given up, and their frames then found no room.

| cure | headline / median |
|---|---|
| Higher prices: four settings of `base`, `target` and `gain` | 26.0 to 28.0 / 38 to 41 |
| No pass is given up, and `base` 6 | 29.8 / 44.6 |
| **None that the disks bound is given up** | 30.9 / 45.8 |
| The same with a disk meter that is slower to believe a slow read, and three settings of prices | 24.1 to 30.2 / 42 to 47 |

The disks are busy for four fifths of that run, and seek for two fifths of that. So what is left is bytes and seeks: a brick of level 0 lies in up to 18 sections.

**Reads from the system's cache hide the disk.** After a start, a holder's meter had so many free bytes in it that the first frame planned 4 ms of reading for what took 2.5 s, and gave up four passes.
One slow read now weighs as much as all before it.

## Levels 4 and 5, or level 3 in memory

Levels 4 and 5 were not built, so this is arithmetic. At true size a timestep's level 3 is about 1.4 GB coded, level 4 an eighth of that, and level 5 a sixty-fourth.

| 120 timesteps on 600 holders | for each holder |
|---|---|
| Level 3, three copies | 0.84 GB |
| Level 3, all 110 copies of its regions | 31 GB |
| Level 4, 110 copies | 3.9 GB |
| Level 5, 110 copies | 0.5 GB |

A first picture counts only within 3 dB of level 3, and each level loses 4 to 8 dB. So level 4 seldom would, and level 3 stays. In the scale models it all fits, and first pictures take 13 and 59 ms (p95).
**At true size it does not.** Holders fill half of their caches with regions, and did so in the order of their names, so all kept the same early timesteps. Each now takes its largest regions first, in an order of its own.
With caches of 1 GB that gives a region 1.8 warm copies, and a sixth of them none. With 4 GB it gives 7, and one in a thousand none. That too is arithmetic.
