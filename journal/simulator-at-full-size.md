# The simulator at full size

## The problem

One build's headline differs by up to 4 dB between real runs, and a run at full size takes about 300 core-hours. We want to choose changes with the simulator first.
Held against [the run on 480 machines](where-the-time-goes.md), it was of no use for that. With the same fleet and load it gave a median of 21.7 dB where the real one was 40.5, and a first picture twice as fast.

## What it lacked

| part | before | now, and from what |
|---|---|---|
| Summaries | Those of blocks of 16³ stood for blocks of 256³. | They are corrected by a table. Over 40 blocks, levels 1, 2 and 3 lose 25, 18 and 12 times less in true blocks of 256³. |
| Values | The transfer functions spanned 0.02 to 100. | 0.000528 to 22, as a gateway suggests for the supernova of 512³. |
| Reading a large brick | 30% of its floats, once, at 0.3 ns a byte. | The index, and then 40% of the part that the task sees, less what the cache has by chance. It takes 1.5 ns a byte, as measured. |
| Decoding | 0.25 ns a byte, and nothing for a cached brick. | 0.54 ns a byte, and a cached large brick is decoded again. |
| Drawing from it | What the score expects. | That, and 0.75 ns for each byte decoded. We do not know what the real holders spend this on. |
| Seeks | None. | `--seek-ms` for each brick, and another after a large one's index. |
| The gateway's loop | Took no time. | 32 µs for a load report, 70 for an order, 40 and 1 ns a byte for a result, 2 ms for a sketch's plan, and 50 µs for each frame at each tick. The scheduler measures it, as on a real gateway. |
| Its other cores | Without limit. | `--gateway-cores`, which rank and compose. |

The 40%, 0.54 and 0.75 were fitted to the real tasks' bytes and processor time, mostly the sketches' at ordinary load, in three rounds of short runs. The loop's costs were fitted to its busy share when idle and at both loads.
Nothing was fitted to a quality or a latency. But we saw short runs of both loads while fitting, so the second load is no blind test.

## How close it comes

The simulator ran the scheduler of `1649f911`, as the machines did, for 60 s. The first value at ordinary load has the real run's seed, and the others have seeds 5103 and 5104.

```sh
dlvr simulate --block 256 --timesteps 1 --holders 480 --slowdown 1:10 --disk-mb-per-s 157 --cache-mb 25 \
  --rtt-ms 56 --seconds 60 --seed 5101        # and --seed 5102 --users 160 --rate 40
```

| | real | simulated | before | real, four times the load | simulated |
|---|---|---|---|---|---|
| headline, dB | 17.3 | **33.1, 31.6, 33.7** | 15.6 | 18.1 | 15.9 |
| median, dB | 40.5 | 42.5, 41.9, 42.4 | 21.7 | 31.1 | 31.0 |
| frames under 30 dB | 12% | **0.6, 1.0, 0.6%** | over half | 48% | 45% |
| settled requests refused | 7 | 0, 1, 0 | 0 | 14 | 2 |
| first picture, median, ms | 556 | 610, 629, 542 | 286 | 737 | 946 |
| first picture, p95, ms | 973 | 1,073, 1,121, 1,063 | 625 | 1,054 | 1,404 |
| final picture, median, ms | 1,774 | 1,876, 1,887, 1,864 | 1,919 | 1,588 | 1,576 |
| holders' core-seconds a frame | 11.9 | 10.5, 10.7, 10.1 | | 3.5 | 3.2 |
| gateways' core-ms a frame | 368 | 294, 306, 314 | | 135 | 153 |
| MB read a frame | 2,170 | 1,520, 1,510, 1,430 | | 450 | 410 |
| gateways' loops busy | 14 to 21% | 21, 22, 21% | | 32 to 35% | 40% |

**It matches** the median within 2 dB, processor time within 20%, and the times within 15% at ordinary load and 35% at four times that. At four times the load it also matches the headline and the share of poor frames.
Between seeds its median varies by 0.6 dB and its holders' processor time by 7%, against 2 dB for its headline.

**It does not match the worst frames at ordinary load, which are the number that matters.** Real ones lose large passes and show only their sketch, and few simulated ones can be doing so. Its passes also read too little.
So a change that saves lost passes must be judged on real nodes. It has no borrowing, no decoded bricks in the cache, no host that takes a core away, and no stalls on the way to the user.
We have not shown that it ranks two builds as real runs do, since we have only one real build at this size.

## What failed

In the real poor frames' sketches, rays took 4.2 times as long as decoding, against 1.1 in the others', and reading took 1.4 times against 0.8. We took those views for the thin shells, and guessed that one mean cost hid them.
So shells got 55% and 1.7 ns, and other views 33% and 0.3 ns. That went the wrong way: 0.1 and 0.5% of frames were poor at ordinary load, with headlines of 34.4 and 33.4 dB, and 39% at four times the load.
Perhaps the planner learns a cost that is the same for all of a style's views, and what loses real passes is the spread between one view's tasks. The commit "Make thin shells cost more in the simulator" has it, and the next takes it back.

## Two forecasts

Each is one simulated run at ordinary load, and neither has been checked on real machines.

| | headline / median, dB | under 30 dB | first picture, median, ms |
|---|---|---|---|
| as above | 33.1 / 42.5 | 0.6% | 610 |
| seeks of 8 ms | 26.9 / 41.0 | 3.0% | 636 |
| caches of 2.5 GB, for the one timestep | 28.4 / 44.3 | 3.3% | 431 |

A run of 60 s takes one to two minutes of one core, and about four at four times the load.
