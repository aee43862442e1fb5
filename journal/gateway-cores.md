# A gateway on many cores

## The problem

One event loop did all of a gateway's TLS, parsing and scheduling. The goal was 20 true-size frames a second from 3,000 holders, on 8 cores.
**It was missed** at first: about 12 were served, and the rest refused. [With fewer rays](#forty-frames-a-second) the goal became 40.

`bench/gateway` runs the real ranking, scheduler, connections and composing against stand-in holders in another process. Unless marked, figures are from a
quiet 32-core virtual AMD EPYC, seed 1, 10 s, one run each. Runs of one commit differed by 10 to 20% in frames served.

## The roofline

A frame of 1,300 results and 18 MB, at 20 a second:

| part | least cost | cores |
|---|---|---|
| decrypting 360 MB/s | 0.39 ms/MB (`openssl speed`) | 0.14 |
| a read or write for each of 26,000 results, 15,000 orders and 10,700 heartbeats a second | about 14 µs each (half of `net_bench`'s call) | 0.7 |
| ranking and composing, as they are | about 80 ms a frame (one thread's total less its loop) | 1.6 |
| the scheduler, as it is | about 20 µs a result (by the profile) | 0.5 |

Three cores would do, so the limit is what must stay on one thread. At 70% of it, a result may cost 27 µs there.

## What each change gained

| commit | change | the loop, µs a result: 600 holders at 5 frames/s | 3,000 at 20/s | the idle loop at 3,000 |
|---|---|---|---|---|
| c3fbba6 | one thread | 98 | did not start | |
| 29d9e48 | TLS, framing and parsing on four threads | 49 | 44–50 | 11–15% |
| 868ef28 | brick lists as changes; small results share a report | 64 to 60, on a busy machine | | |
| 750e460 | heartbeats and reports are taken apart on those threads too | 43 | 42–44 | 8–9% |
| | the same with huge pages for the heap (not kept) | | 40.5 | 8% |

Changes to brick lists matter more for the link than for the loop. Two full lists are 2 KB, so 3,000 holders' heartbeats would be 22 MB/s on each gateway. An
unchanged list now costs nothing. Each holder sends at most 200 items of news a second, however many gateways there are. So a gateway's idle cost grows with the
holders (0.5 core at 3,000), a holder's with the gateways, and neither with their product.

The threads only move bytes. Lanes, calls, the bulk gate and the injected round trip stay on the loop, so `Connection` kept its interface. A proxy for each
connection would have had to repeat all of those. Steps cross in batches 2 ms apart. Silence is not counted while any of the threads is stalled.

## Dialling

3,000 handshakes at once all ran out of their 5 s and began again: after 73 s, 470 holders were connected (busy machine). Now 256 are dialled at a time, on the four
threads. 600 take 1.0 s instead of 2.3, and 3,000 take 3.5 to 4.4 s. Most of a handshake's 4 ms was the key exchange on P-384, which that machine's OpenSSL configuration
puts first. Naming X25519 would hide that, but overrule an administrator's policy, so the choice stays theirs.

A new gateway used to plan without the holders that it was still dialling, and blame them. It now hangs up on users until each has answered or failed. With 300
holders it serves after 1.0 to 1.6 s, and none of 80 frames in its first 3 s was late or named a holder. A stalled holder adds up to 2 s.

## Why 20 frames a second were missed

| 3,000 holders, 200 settled requests | served | late | with holes |
|---|---|---|---|
| 29d9e48 | 125 | 2 | 62 |
| 750e460, and the scheduler of just after | 117, 102 | 0 | 13, 4 |
| holders ten times faster | 92 | 0 | 0 |
| never refusing for lag (not committed) | 181 | 0 | 25 |

I expected the loop's backlog to be what refused frames. Leaving it out of admission served 134, within the spread. Every refusal was for lag. The loop is only 65% busy,
but plans and orders a pass of thousands of tasks in one go. The link's model then took answers that had waited for the loop as a choked link, and fell from 680 to
230 MB/s. Answers are now timed where they are read (2b4c3e6 has it), but that has not been measured.

What is left on the loop is mostly cache misses: the allocator 24%, sharing pieces among holders 17%, and reviewing open pieces 10%.

## Forty frames a second

The stand-ins had answered in pixels where the order named fewer rays, so the gateway threw their images away. Mended, they showed the loop full at 10 frames a second.
Each row is one run of `gateway_bench --cores 5 --rate 40` under `perf`, with seed 1, and the stand-ins on two more cores. Eight cores were not to be had.
No change alters a decision: `dlvr simulate` prints the same figures to the last digit.

| change | served, of 600 | late | first picture, ms (p95) | the loop, µs a result | all threads, ms a frame |
|---|---|---|---|---|---|
| `994ef476` | 282 | 9 | 2,078 | 336 | 58 |
| A Bloom filter before each holder's list of bricks (`ba30eee9`) | 484 | 0 | 664 | 82 | 69 |
| One sampling for the disk demand of all levels (`4b9f586b`), and cheaper stand-ins; with a debug log | 480 | 0 | 652 | 90 | 69 |
| A bound before the powers in the search for cuts (`8372cbac`), and the real gateway's allocator setting | 587 | 0 | 524 | 39 | 77 |

Over half of the loop had gone on binary searches of those lists, each a chain of cache misses. Small blocks are never listed, so the runs with blocks of 32³ could not show it.
Every refusal that was looked at is for lag. A frame that finds refining too dear plans again every 100 ms, so overload itself makes more planning.
**The goal is still missed.** With fresh seeds, and the rest of the machine busier, the last build served 512 and 506 (seeds 11 and 13), and the first 375 (seed 11). None was late.
The last build then had about 340 steps of over 10 ms in a run, and the longest took 62 and 80 ms. Three more runs were cut off at 50 s, where a whole one takes 47, and gave no figures.
The frames are coarse: 85 to 98% of their blocks are at level 3. The benchmark has no users' connections and no catalog, and its holders' disks cost nothing.

## A frame's processor time

**The goal of 100 ms is met only by a full gateway**, as above. With the usual 1.67 settled frames a second and their drags, a real gateway of 100 holders took 293 ms,
beside another load. `gateway_bench` with 600 holders took 254 ms, of which 54 pass with no frames at all. The real one's profile is flat:

| part | % |
|---|---|
| The kernel, waking and switching threads | 22 |
| The rest of the kernel | 13 |
| The C library: allocating and copying | 14 |
| TLS | 7 |
| Our own code, of which no function has over 3 | 40 |

So our own code alone is over the goal, and having no heartbeats at all would save a fifth at most. Their period was left as it is, since the planner takes 700 ms of silence for doubt.
Packets were not counted again. What would help is fewer pictures for each settled frame.

## Not built

- **Pixels as attachments.** Parsing copies them once, off the loop, and all copying was 5% of the other threads' time.
- **Users' connections on other threads.** At about 1 ms a megabyte, two PNGs a frame would be 4% of the loop at this rate. The benchmark leaves them out.
- **Making refinement dearer while the loop lags**, so that detail gives way before frames do. It was written but never measured, so it is not in.
- **Planning off the loop**, on a copy of the fleet's model. It is the next step: it removes the lumps, and a fifth of the loop's work.
