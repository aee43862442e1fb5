# A gateway under pressure

## The problem

On 480 machines one answer in 170 was late, and as many were refused. A tester then showed the same on one machine, in scenes with HTTPS, true round trips, drags and pictures of 1024x1024.
Two rounds of one rule for each bug had not ended it. The causes were of four kinds: the loop did work that grows with the data, it judged holders before it had read them, it took its own stalls for narrow links, and it shed nothing when it was short of processor time.

## What is built

| part | where | what it replaced |
|---|---|---|
| Plans are made on workers, from a snapshot, and their tasks are written there too. | `schedule/planning`, `pass_chooser`, `plan_queue` | Planning on the loop |
| The outlet's slots are worked out once after each change. | `delivery/outlet` | A walk over all slots for each question |
| Holders are judged by the time up to which all has been read. A marker goes through each I/O thread every tick, and comes back once its sockets are empty. | `FleetModel::heard_until`, `Endpoint::when_all_is_read` | A pause of 30 ms in doubting after a gap |
| A sample of a link that spans the gateway's own stall is only a lower bound. | `api/stall_meter` | |
| A full loop sheds finer passes and the views within drags. | `Delivery::is_overloaded` | The rule that refused for the loop's lag |
| Admission books the encoder. | `delivery/encoder_model` | The wait for others, counted as a cost of each megapixel |
| Reading ahead is planned on workers too. | `frames/reader_ahead` | |
| A picture is one write, and after a stall the kernel takes all of it. | `api/stream_writer`, `Caller::begin_send` | 64 kB for each turn of the loop |

A plan is stale when it comes back, in two ways. Its holders may have been booked since, so each share's finish moves by as much as its holder's start has, before admission sees it. A holder may have failed, so that piece loses its shares and is shared out again like any lost one.
The snapshot shares only the map of regions and the directory of loans, which now have locks.

## The scenes, before and after

Nine cores of a shared machine: three for the users, two for the gateways and four for 18 holders. Gateways have 1 Gbit/s. Each cell is **one run**, and gives the late and the refused of all ordinary users' requests. Only one run had holes, as its row says.

| scene | 0.6.0 | after |
|---|---|---|
| `gateway_dies`: 64 users of two gateways, one of which is killed | 0; 22 of 2,036 | 0; 0 of 1,625 |
| `large_mesh`: four further users drag 200,000 leaves | 16; 57 of 1,093 | 0; 0 of 825, and with another seed 0; 1 of 793 |
| The same, for those four | 19; 33 of 134 | 0; 0 of 134, and with another seed 0; 0 of 162, **of which 3 had holes** |
| `many_streams`: 400 further streams with a limit of 10 s | 114; 171 of 959 | 0; 1 of 968 |
| `competing`: 40 users, and 12 busy processes on each of the gateway's cores | 53; 44 of 1,265 | 2; 0 of 871, and with another seed 0; 0 of 874 |
| `dies_into_stutter`: 40 users, and the gateway that is left runs for 15 ms in 85 | 124; 118 of 1,330 | 0; 0 of 870, and with another seed 13; 6 and **25; 15** of 908 |
| `site_lost`: 64 users, and a group is cut off with its gateway | 7; 40 of 3,022 | 0; 0 of 2,644 |
| `stutter`: the gateway runs for 20 ms in 80 | 0; 1 of 767 | 0; 0 of 513, with another seed |

The later runs went on for less time after the trouble, and were of the code as it stood at each step. The second seed of `dies_into_stutter` also had the shorter overload, and the two were not told apart.
In `large_mesh` the loop's longest step was 12.6 ms, and 12.9 before the mesh's users came. The aim is 10.

## What each step gained

These are `competing` and `dies_into_stutter` with one seed, as late and refused.

| after | `competing` | `dies_into_stutter` |
|---|---|---|
| 0.6.0 | 53; 44 | 124; 118 |
| Plans on workers, reading before judging, no rule of lag, stalls kept out of samples, the encoder booked, and no low-water mark after a stall | 66; 13 | 70; 19 |
| A full loop sends each sketch once, and skips the views within drags | 2; 0 | 84; 19 |
| No probes while starved, and longer turns on an injected link | | 57; 15 |
| A picture is one write | | 0; 0 |

Plans on workers, the outlet's one pass and reading before judging were by themselves enough for `large_mesh` and `many_streams`.

## What failed, and wrong guesses

- **Lifting the kernel's low-water mark did nothing by itself.** A picture still took one stutter for each 64 kB. Larger TLS batches and larger turns on the injected link did nothing either. Beast hands its stream 64 kB at a time, whatever lies below. A picture now goes round Beast, as a ready-made frame before the ping that times it.
- **The loop's lag does not tell a full loop from one that is only stopped now and then.** Weighted by time, both have gaps of 60 ms. Counted by turns they differ, since a loop with time to spare makes short ones between its stops.
- **An overload that simply lasted for 1.5 s** ended frames with 5 s to spare as sketches, after the gateway was well again: 159 of 385, in a tester's scene. It now ends when the turns have been short for 0.4 s, and a frame that can outwait it does.
- **Superseding outdated views earlier, for the round trip and the lag,** starved a stream in 10 of 1,200 simulated runs, since a picture that was being encoded was dropped. Such a picture keeps its old time.
- **Booking the encoder for every admitted frame** refused 55 of 90 requests for one shared view, as a tester found. Followers book nothing.
- **Holding back every finer pass while the encoder had a queue** let ten patient pictures of 4096x4096 leave 8 of 23 short frames at level 3, as the tester found. A frame now counts only the pictures that are due before it.

## What it costs

| | 0.6.0 | now |
|---|---|---|
| Simulated, 480 holders with large blocks: headline, mean of 12 seeds | 37.7 dB | 37.6 dB |
| Simulated, 600 holders at four times the load: headline, two seeds | 30.5, 30.4 dB | 30.2, 30.2 dB |
| Real, close views of 512³ in blocks of 128 on 48 holders, one run: headline | 42.6 dB | 42.3 dB |
| The same: first picture, 95th percentile | 66 ms | 76 ms |
| The same: cores of three gateways | 0.43 | 0.55 |

The simulator's seeds differ by up to 6 dB, and one seed by 2 dB between the programs. The extra processor time was not traced. The markers and the stall meter each wake a thread every 5 ms.
The workload with blocks of 256³ needs over 25 GB of disk, and was not run.

## What remains

1. **A gateway with a fifth of a core still admits everything.** Its refusals would be late, so frames are drawn, and the last of them are late or are refused at their end. Admission should count the time that first pictures have lately spent in the gateway itself, and refuse at once, though late by a moment, when that exceeds the limit. Those with most frames under way should go first.
2. **Users' sockets still run on the loop.** A thread of their own would not help a process that is stopped, but would give a starved one a second share of a core, and take handshakes and pongs off the loop. Hand it each request's ending so far, with its last moment to leave. `StreamSession::send_picture` awaits the lease, and `FrameService::compose` asks the scheduler at departure, so both must move first.
3. **Some steps of the loop still grow with the data:** encoding a pass's orders, `Pass::picture`, and `Assigner::candidates` in each retry, which walks all of a piece's leaves. A piece should keep the homes that its leaves share, and the worker should encode the orders. The step with 3,000 holders was not measured.
4. **A mesh that takes longer than the limit to rank, plan or draw is refused only at its end.** A line of 131,072 leaves in 16 tiers shows it, and other users' limits of 100 ms are mostly refused meanwhile, though no longer late. Most of the gateway's time went to `Assigner::candidates` and to the ranker's `lengths_above`. Why the others are refused was not traced. Keep each timestep's last time to a first picture, and refuse by it at once.
5. **A request still has several clocks while it waits for the catalog.** To refuse whatever is unresolved after 150 ms would end the late refusals, but would refuse every cold timestep on a busy machine, which the contract forbids as well. It needs summaries on disk before a timestep counts as ready at a gateway. Unknown tokens and datasets need an answer of their own that says "not yet known".
6. **An admitted sketch has nothing to fall back on.** Levels 4 and 5 were not built. The holes of `large_mesh` were not traced. The expected failures in `known_issues_test.cpp` stand, but for the task that is too large for its holders.
7. **Thousands of timesteps still cost the loop.** The searches of `FactsCache` now resume, and rest after finding nothing. That has no test. The one run of its case, on cores that were not its own, still had 67 of 231 frames refused. `RegionDirector::due_sets` and `recorded_digests` still walk all timesteps.
8. **The four clients' races share a rule, but not one table of cases.** The viewer's is in `tests/web/feed.test.mjs`.
9. **The kernel takes a picture whole only for two seconds after a stall,** since a POST's link is measured by how long its write takes. `tcpi_busy_time` could measure it instead.
10. **A client's own pings can make its link seem wider,** and its frames late. 0.6.0 has this too. A tester showed it with a ping every 1 to 20 ms on 20 Mbit/s. Probably Beast's reader waits to answer the ping, and so reads the first timing pong late. A frame could be timed from the earlier of that pong and its sending plus the known round trip.

## Open: a late refusal beside an export

`test_a_short_frame_beside_such_an_export_is_whole_or_refused_in_time` failed once in CI, and in 11 of 208 runs that
were made 20 to 32 at a time. The release `46e4480a` failed it in the same way, in 1 of 20 such runs. The refusal comes
after 245 to 325 ms.

In the traced runs the sketch was overdue at the last moment for a refusal, but `Dispatcher::lacks_receipts` became true
only 5 to 30 ms after it. In one, a holder had not been heard for 400 ms, so it was expected to count as stalled by the
frame's end. In another, an order had left only after 121 ms. The link's model did not count the link as full where that
was traced, so a change that ignored round trips on a full link did not help, and was dropped. It has no seeded test yet.
