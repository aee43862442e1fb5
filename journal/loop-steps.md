# Short steps on a gateway's loop

## The problem

A gateway's deadlines all run on one event loop, so whatever holds that loop makes every frame late. When 200 of 600 holders left, with one field of
120 timesteps stored, a timer waited 30 s. The goal: no step over 10 ms, with five such fields on 3,000 holders.
**Outside frames it is nearly met:** [the last run](#the-third-run) had one longer step. Planning a frame for 3,000 holders misses it.

`bench/gateway/loop_steps.py` runs a real gateway and etcd against stand-in holders, with no frames. A *step* is one handler's thread CPU time. A *delay* is
how late a timer fired, by the wall clock. All figures are **single runs**, on three cores of a shared virtual machine, mostly beside a compiler. That inflates both.

## Before and after

One field on 600 holders. Before is 0.3.0 with only the meter added. Times are the longest, in ms.

| event | step before | after | delay before | after |
|---|---|---|---|---|
| the gateway starts | 991 | 6.1 | 5,524 | 62 |
| status, datasets, a token made and revoked | 5.6 | 2.7 | 13 | 12 |
| a third of the holders leave | 199 | 2.1 | 29,516 | 20 |
| they return | 4,340 | 4.7 | 14,463 | 12 |
| one holder in 30 loses its disk | 1,056 | 2.4 | 1,985 | 15 |
| the field is deleted | 6,949 | 8.9 | 8,310 | 15 |

Memory after the start fell from 854 MB to 377, and after the deletion from 3,741 to 323. Summaries were limited to 100 MB throughout.

Five fields on 3,000 holders, after. The old code was not run at this size. The gateway met all holders in 29 s, and took 1.2 GB.

| event | longest step, ms | steps over 10 ms | longest delay, ms |
|---|---|---|---|
| the gateway starts | 21.6 | 3 | 147 |
| the audits' end, and then calm | 7.2 | 0 | 19 |
| status, datasets, a token made and revoked | 13.7 | 1 | 48 |
| a third of the holders leave | 10.7 | 2 | 52 |
| they return | 17.6 | 7 | 135 |
| one holder in 30 loses its disk | 8.2 | 0 | 31 |
| a field is deleted | 25.3 | 7 | 102 |

## The map of regions

There were two trees from region to holders, one for the planner and one for the director. Five fields have 2.8 million regions in 14.7 million copies.

| option | a leaver | a returner | verdict |
|---|---|---|---|
| The trees | 131 ms | a like walk | |
| An index by holder beside a hash table | about 1 ms (estimated) | 1 ms | A thousand leavers still take a second. Not built. |
| A log for each timestep, with generations | none | 0.1 ms (estimated) | Removing one copy scans a log. Not built. |
| One sorted list for each holder, inverted for a tier when a frame first asks | a flag | 0.10 ms | Chosen |

All 3,000 first listings take 0.42 s of the loop together. The director inverts a snapshot on a worker, so its reviews build no index.
A planner's look-up, with a walk over the answer, in three alternating rounds:

| tier | before, ns | after, ns | the first in a timestep, ms |
|---|---|---|---|
| 1 | 435–453 | 63–105 | 1.5 |
| 2 | 91–141 | 40–52 | 0.7 |
| 3, with 110 holders | 84–91 | 109–111 | 0.5 |

Tier 3 is slower, since absent holders are now filtered out at the look-up.

## The other steps

They were found at the full size by sampling the loop's stack every millisecond, and keeping the samples of steps over 5 ms. The changes were not measured
one by one afterwards: the table above bounds them all.

| step | longest before its change, ms | change |
|---|---|---|
| The region director searched its queue for each due tier, and sent all orders at once | 137 | An index, and one sliced dispatcher |
| Each scrape of the metrics called `mallinfo2`, and listed all certificates | 81 | The first moved to `/heap` |
| The list of holders was copied, encoded and freed for each holder | 38 | It is encoded once |
| A third of the fleet was judged silent in one tick | 36 | Slices |
| Greeting all holders; sending them notes; asking them for the lease | 26; 18; 11 | Slices |
| 256 dials | 15 | Slices |
| A batch of messages from a reading thread | 14 | Slices |
| Zeroing a timestep's summaries | 7 | A worker, which also frees them |
| Repair copied all lost and spare copies for each plan, and audits freed a tree of digests | not sampled; see the lost disks above | Shared lists by holder |
| Drops of a deleted dataset's regions | not sampled; see the deletion above | A budget for each tick, and slices |

## Wrong guesses

- The longest step does not show a freeze: 200 steps of under 0.2 s made a delay of 30 s. So both are exported.
- Reading the code found neither the metrics' cost nor that of the list of holders.
- A holder counts as live before its listing has come, so a new director took every tier for new, and made regions again. Only holders that have listed theirs now take any.
- Moving an audit's spare copies into the findings lost the reason for the holder's next audit. A cluster test caught it.

## The second pass

Five fields on 3,000 holders, on four cores beside a compiler, one run each. Only the run before had its stack sampled, which costs it a little.

| event | longest step before, ms | after | steps over 10 ms before | after |
|---|---|---|---|---|
| the gateway starts | 36.5 | about 18, by another run | 3 | 1 |
| the audits' end, and then calm | 11.6 | 5.3 | 1 | 0 |
| status, datasets, a token made and revoked | 17.2 | 6.2 | 2 | 0 |
| a third of the holders leave, and return | 10.6 | 7.9 | 1 | 0 |
| the catalog stalls | 10.3 | 4.8 | 1 | 0 |
| a holder is drained | 46.4 | 20.1 | 3 | 1 |
| one holder in 30 loses its disk | 8.6 | 3.4 | 0 | 0 |
| a site is lost, and repair begins | 18.9 | 6.1 | 24 | 0 |
| a field is deleted | 22.8 | 6.9 | 4 | 0 |

| step | longest before, ms | change |
|---|---|---|
| Greeting all holders. Its slices were in vain: the first of its coroutines never waited, and so did the work of all. | 36 | One for each holder |
| A change of the directory: the list of holders was built, encoded and freed, and a deleted field's tables were freed | 23 | One entry is used again, and a worker frees |
| The director copied all running jobs for its plan | 17 | It hands the worker pointers |
| Three trees of 3,000 witnesses were built at each change of the catalog. They were three quarters of all steps over 4 ms. | 13 | Sorted vectors |
| The status | 14 | Slices |
| Small jobs, such as reserving a vector or wrapping a socket | 13 | They pointed to glibc, which merges all small freed pieces at the next large allocation. Its fast bins are off. |

The changes were measured only together. Holders now announce their regions in runs, which by arithmetic makes a start's listings about 100 MB, not 470.
**That did not shorten the start:** the gateway met all 3,000 in 14 s before and in 16 s after, with the stand-ins on its own cores.

`plans_bench` times the director's plans, which run on a worker. With a site lost, one takes 0.4 s for one field, 2.0 s for five and 8.7 s for twenty.

## The third run

The same size at `f4ea5bdf`, on seven cores beside other work. The gateway met all holders in 10.1 s, and had 1.2 GB, or 1.8 at the most.
Meeting them takes 8 to 13 s of processor, mostly in the key exchange that the system's OpenSSL policy [prescribes](gateway-cores.md#dialling). So the goal of 5 s is missed.

| events | longest step, ms | steps over 10 ms |
|---|---|---|
| the start, audits, administration, three reductions, leavers and their return, a stalled catalog, a drain, a lost site, a deletion | 8.7 | 0 |
| one holder in 30 loses its disk | 47, which was not sampled | 1 |
| four frames, which no holder answers | 69 | 5 |

A sampled run with two fields had 59 ms for frames, and 14 at the start. The longest stretch is the first frame's beginning, where the sketch is planned, booked and encoded in one go.
No function has a tenth of it, so only planning off the loop would end it. Listing a silent fleet's events and freeing its pass are the others.

## Planning without allocating

Four frames that no holder answers were sampled at the full size. `Assigner::share` had a quarter of the scheduler's time, and over half of that was `malloc`.
It allocated a hundred offers for each piece, and a list of cold bricks for each offer. In the simulator `malloc` is only a fifth of it, probably since that heap is less fragmented.
Offers now lie on the stack, only those that are taken get a list, and booking a holder no longer copies its lists of bricks.
These were measured together. `dlvr simulate --trace` prints the same bytes before and after, at 600 holders and at 3,000.

Three alternating runs each, on six cores of a busy machine. In each, one of the four frames was refused.

| | before (`0f52e6d1`) | after (`d85def8c`) |
|---|---|---|
| steps over 3 ms | 151, 149, 151 | 35, 63, 102 |
| steps over 10 ms | 22, 17, 17 | 15, 14, 15 |
| steps over 30 ms | 8, 9, 9 | 8, 9, 11 |
| the longest, ms | 160, 158, 171 | 97, 124, 144 |

So second tries became cheaper, and **the goal is still missed by ten times**. The longest step before was twice that of the third run, which was not explained.
Each frame keeps about three long steps: its sketch, its finer pass and its end. Each plans, books, encodes or cancels for the whole fleet in one go.
Cheaper arithmetic cannot mend that. It takes plans made on a worker from a copy of the fleet's model, and orders and cancels sent in slices. Both change what a plan sees, and neither was built.

## Where a start's time goes

In those six runs the gateway met all holders in 13 to 19 s, and answered a call after 15 to 20 s. The stand-ins shared its cores. By then it had used 32 to 41 s of processor, of which the loop had 10 to 14.
In a sampled start, OpenSSL on the reading threads had 39% of the user time. The loop's share is spread thinly, over `malloc`, timers, the regions' listings and comparing each holder with the catalog.

**It was a wrong guess that only the key exchange stands in the way of 5 s.** With five fields the loop alone needs twice that. Putting off the comparisons and reviews until all are met was not tried.

## What is left

- **Frames** and **the start**, as above.
- The first reading of the directory, before the gateway serves. The drain's step of 20 ms was not sampled. In two sampled runs, steps of 36 and 46 ms
  had one sample each, so their time passed in the kernel or outside the virtual machine.
- The longest delays did not fall: 660 ms at the start, and 150 to 370 ms in four events.
- Uploads and recovery were not measured.
- Why a starved gateway never connected all holders is in [dialling-out](dialling-out.md#handshakes-under-starvation).
- Each join sends the whole list of holders to every holder.
