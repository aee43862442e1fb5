# True size, with fewer bits and a cache of parts

## The question

[Fewer bits](fewer-bits.md), [the cache of parts](cache-of-parts.md), the new packs and [passing blocks on](passing-blocks-on.md) were all chosen on scale models.
At true size [the last release](where-the-time-goes.md) had a headline of 17.3 dB and a median of 40.5, on 480 holders, and 3 of 1,016 answers were late.

With 600 holders of one core, 8192³ voxels in cold blocks of 256³, disks of 150 MiB/s, six sites, stragglers and churn: does the new code meet these goals, and if not, where do the worst 5% of frames lose their quality?

| | goal |
|---|---|
| 40 users: the headline, on three fresh seeds | 40 dB |
| The first picture, p95 | 300 ms |
| Four times the load | 33 dB |
| A site lost at that load, with its repair running | 30 dB |
| Late frames | none |

One machine cannot say. It cannot hold 8192³ on cold disks, and its holders share 32 cores, so it cannot send a gateway the bursts of 600.
