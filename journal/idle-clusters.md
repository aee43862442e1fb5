# Why was an idle cluster slower at full detail than 0.2.0?

It took two to three and a half times as long. We compared the programs in turn on four cores: 3 holders, 512³ in blocks of 128³, 1024² pixels, a limit of 60 s.
Other work kept taking those cores, so 0.2.0's own times varied threefold. The figures steer, and prove little.

## What we found

| cause | change |
|---|---|
| Holders that shared cores gave up threads, and took them back by doubling. | One thread below a core, and otherwise all (f121915). Four cores cannot show what that gains on 32. |
| One task had 64 bricks. One thread decoded them all, while the others waited and took that for a lack of cores. | A task's threads decode together (cbd06bd). |
| Those 560 MB outgrew the spare buffers, so every frame faulted in fresh memory and freed it, beside an empty cache. | A brick that takes fresh memory anyway is kept, while the cache is under half full (f8ddad2). |

Wall time and holders' processor time in ms, as the median of five frames, in two rounds:

| program | overview of fog | overview of shells |
|---|---|---|
| 0.2.0 | 444 and 1,643; 402 and 1,520 | 113 and 359; 82 and 255 |
| with all threads | 740 and 1,998; 767 and 1,977 | 226 and 417; 252 and 405 |
| and shared decoding | 601 and 2,036; 634 and 2,189 | 128 and 358; 116 and 343 |
| and keeping | 419 and 1,522; 560 and 1,906 | 95 and 282; 106 and 330 |

## Wrong guess

That `ProcessorMeter` could go once holders yield by priority. Its count of threads could nearly. But gateways plan by the cores that a holder gets, and a holder that [yields](owners.md) needs that figure more.

## What is left

The goal is not reached. With the frame path of 99aeb9b, four views together took 1.3 to 1.5 times as long as under 0.2.0 in three rounds of three frames, and 1.25 to 1.36 times its
holders' processor time. Two rounds of five frames gave 1.03 to 1.14, and 1.04 to 1.17.

- A picture at level 3 with every ray goes first, even for `full_detail`. It is 6% of the work.
- The first 160 MB of a task are decoded again for each frame, until their eighth use. Each holder that shares a task decodes nearly all of it.
- The gateway takes twice the processor time: about 55 ms against 28 for the overview of fog.
