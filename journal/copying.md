# Keeping the links busy with copies

Doubling the fleet would have taken 78 days, and the repair of a site 24 to 58 hours. All real runs below are single ones, on four cores of a
machine at a load average of 20 to 500. Differences of 2 dB, or of a fifth in time, mean little.

## The roofline

A site of 100 holders has 125 TB. The other 500 links of 100 Mbit/s carry that in 5.6 hours. Filling 600 newcomers is 340 TB over their own links: 12.5 hours.
Each byte is also decrypted, decoded and checked, which the simulation guesses at 250 MB/s a core. So a holder that is 16 times slower barely keeps up with its link.

| measured before | share of the links | why |
|---|---|---|
| 30 newcomers | 3% | Four jobs in the whole cluster |
| 30 drains | 65% | Small blocks, so several fit the limit of 3 MB |
| A site, in blocks of 128³ | 27% idle, 19% under frames | One job a holder, which kept its place while it dialled, synced and was recorded |

At true size there is a third cause, which no small run shows. Jobs began only at a plan, and a plan reads every block and then rests for up to 3 s.

## Plans feed a queue

A plan now books up to 24 jobs for each target (`Bookings`). `CopyQueue` begins one as soon as another has arrived, and only then chooses its source.
Each plan replaces all that has not begun, so there is nothing to cancel. Filling uses the same bookings.

| jobs at once for a target | result |
|---|---|
| 8, or 3 once they have 12 MB | Right for large blocks. On narrow links, 400 of 600 jobs ran at once, and all learnt the path slowly. |
| 3, growing to 8 while jobs take under a second | Chosen. The simulation's figures are the same. |

Filling went from 3% to 79%, and draining to 81%. At 3,000 simulated holders they are 68% and 87%, and a site's repair is 71%.
With links of 32 to 200 Mbit/s it was 50% with 26 copies for each holder, and 61% with 130: narrow links make a long tail.

Two cases failed at 3,000 holders while a job took the source with the fewest jobs.

| choice of the source | a site over unequal links: share used (the bar is 50%) | two sites lost: some block has one copy for |
|---|---|---|
| The fewest jobs, up to six | 49.8% | 73 s of 126 s |
| … up to three | 53% | 117 s of 127 s: other jobs take the places that last copies wait for |
| The fewest jobs for the pace that it has shown | 59% | 69 s of 129 s |
| **… counting the jobs that only it can send** | 59% | 65 s of 128 s |

The second bar was 40% of the repair's time, and **only a slower repair could meet it**: one holder has 20 last copies, and its link needs 57 s for them, which is 45%.
So at 3,000 holders the bar is now 1.2 times that link's time, which the first three rows miss. At 300 holders it is still 40%.

A real site of three holders, with 139 MB, gave 45% before the window was changed. Its 200 jobs are mostly start and tail.
In blocks of 128³, 667 MB took 8 s when idle (55%), and 405 MB took 7 s under frames (31%), with no loss of quality. `copying.py site` gave 29% under frames.
So such short repairs miss the goal of 50% under frames, and [longer ones](#longer-repairs-beside-frames) meet it. Two of those seconds pass before the status moves. The tenth of a core that frames leave may be the rest, and was not varied.

Regions moved four at a time too, which would have been the next limit. Now as many move as there are holders. Lost regions wait for lost blocks,
since they are a cache, and were a fifth of the bytes. Neither change was measured by itself.

## Shared uplinks

Ten holders share 40 Mbit/s, with a queue of 100 ms. Frames take 40% of it, and have 48 dB. A holder's own gate cannot see that queue.
Copies got a lane of their own, since lent tiles must not be slowed, and `Scavenger` paces it by the delay of acknowledgements.

| design | repair, and the links' time | frames meanwhile |
|---|---|---|
| TCP alone, with the old director | 28 s | 3 of 83 refused, the worst 5% at 13 dB |
| A rate for each connection, with a floor of 64 kB/s | 22 s, 11 s | 4 refused, and 22 to 27 dB for 8 s. Eighty floors filled the uplink. |
| One rate shared out over a node's connections, cut by 0.7 at each doubling of the delay | over 42 s, 16 s | 1 refused |
| The same with cuts of 0.9 and 0.8, tuned against steady traffic | over 41 s, 15 s | Under 1 dB lost |
| One cut of 0.9, quick growth, and three jobs a target | 22 s, 13.5 s | About 7 dB lost |
| Slower growth, and 0.7 for a second late probe | 29 s, 16 s | 1.3 dB lost |
| 0.7 only once probes have been late for 300 ms (chosen) | 26 s, 15.3 s | 2.3 dB lost on average. None refused, but the worst had 15 dB. |

**Wrong guesses.**

- That frames are steady traffic. Against that, a model gave 80% to 90% of what was left. With bursts of 130 ms the same settings gave 3% to 43%: each
  burst cut the rate to its floor. Pausing is what makes way for a frame, so the rate need hardly fall. The last row but one still gave 3% to 27% on a holder's own
  link, and the last gives 12% to 34%. That is the weak spot. Telling a burst from a queue of one's own making would mend it.
  **The bar in `scavenger_test.cpp` was lowered** when its frames became bursts: from 70% of what frames leave to 20%, or 10% at a round trip of 150 ms. The mean queue
  that it allows beside frames rose from 30 to 45 ms.
- That `tcpi_bytes_sent` less `tcpi_bytes_retrans` is a place in the stream. It counts twice what the machine's own queue has refused, so connections waited for ever for bytes that did not exist.

Not tried: the kernel's smoothed round trip, which lags by eight acknowledgements, and a real long path. Loopback has a round trip of nothing, so only the model has one.

## Longer repairs beside frames

On seven cores with little else on them, `copying.py site` used 38% of the links, and a like run 45%, at no cost to frames. Both last 10 s, of which about two are start and tail.
In between, the kernel's counters showed the ten fastest holders' links over nine tenths full. The slow ones have few blocks to send.

`copying.py site --shape 1024` moves 580 to 760 MB in 29 to 36 s. Its links have 20 Mbit/s, and the bulk gate let 1 MB/s of copies pass while a frame's results waited. Now it lets a tenth of that.
Three runs each, the last two side by side:

| while results wait, copies keep | share of the links, % | mean loss of the same frames, dB | the worst frame, dB |
|---|---|---|---|
| 1 MB/s | 56, 55, 53 | 4.8, 5.3, 3.5 | 23.7, 13.0, 17.1 |
| **0.1 MB/s** | 57, 51, 53 | 1.5, 5.8, 1.7 | 31.9, 27.8, 34.5 |

So the time is met, and **the cost of 3 dB was missed in one run of three**. That run was not traced, and [later ones](#the-cost-is-no-noise) were worse. In the short one holders used 63 to 92% of their processors, and a copy's TLS runs on the loop, where it yields to nothing.
`copying.py uplinks` gave 59% for 0.4 dB, and `double` 79% and 87%, in one run each before that change. With a hundred other threads waiting for the cores, a repair over shared uplinks took the median frame from 48 to 26 dB.

| tried and left | result |
|---|---|
| Booking first the copies whose sources are all much wanted, since a real repair had ended with four sources at work | Worse in the simulation: 71% to 63% at 3,000 holders, and 75–80% to 61–64% at 18 with shares by speed. |
| While probes are late, sending only probes, and not cutting the rate for them | In the model, 67 to 98% of what frames leave, where it is 12 to 50%. But the rate no longer falls enough, and copies alone kept queues of up to 176 ms. |

## The cost is no noise

The same scenario ran twice at `d85def8c`, on six cores, each time from one copy of the cluster's disks. The first run drew its frames twice before the repair, to show the noise.
Other work kept the machine's load at 42 to 77, and may have used those cores.

| run | share of the links | mean without repair, dB | beside it | the worst beside it | frames with excused blocks, without and beside |
|---|---|---|---|---|---|
| 1 | 52% | 39.5, 41.4 | 29.5 | 13.0 | 0 and 10 |
| 2 | 52% | 39.3 | 29.3 | 14.1 | 2 and 14 |

So the noise is about 2 dB, and **the repair cost 10 dB** both times, from its first five seconds on. No frame was refused or late.
The mechanism was not found. Nor is it known why the cost exceeds that above: the placement, the machine's load and the code all differ.
One suspect is that holders spend their processors on copies, since few frames had tasks that failed. [That was it](bad-days.md#repair).
