# The audit: where the promises broke

The audit was done by someone who wrote none of the system. [docs/promises.md](../docs/promises.md) lists what was checked. All figures
are from one 32-core machine that was busy with other work, at a load average of 20 to 50.

## Random traffic found nothing, and reading found six faults

`bench/audit.py` runs seven scenarios of harsh traffic and faults, and judges every answer. Its first round had 4,560 requests and over
130,000 events. No picture was wrong, no event lacked its line in a holder's log, and one refusal came 7 ms late.

That was not evidence enough. Each fault below needs a rare moment or an odd client, and random schedules had not met one. The question
that found most of them was: *which estimates are corrected only by the work that they admit?*

| fault | seen | fix |
|---|---|---|
| New connections borrowed the gateway's median sending rate. Slow readers lowered it, and refusals add no sample. | After one client read four frames slowly, an idle cluster refused every new 1024² frame, and asked for 14 s. | Others can only raise the guess. The gateway's own link, which it probes, bounds it. |
| A stall of the gateway counted as time spent composing, and only composed frames brought that estimate down. | By reading. Real pauses gave one needlessly coarse frame, and no lock-out. A unit test makes the stall. | Samples that span a stall are dropped, and the estimate fades by itself. |
| Every frame waited 400 ms while any holder was being dialled, and a paused holder is dialled for 5 s. Until then it had no name. | After a restart, a 100 ms frame came after 420 ms, all black. Failure events named the holder `""`. | The wait counts from when the holder became known. A view that is not ranked in time is refused. |
| A request without a timestep asked the catalog each time, and so did each 404 and 409. | With members paused, a 500 ms frame came after 1,504 ms. | Frames use the replica first, and wait 130 ms for the catalog at most. |
| The client's round trip counted against the 140 ms in which a refusal must leave. | By reading: a client that far away could only be late. | Only the wait behind its own unsent frame counts. |
| In a drag a view waits its turn, and so passes the moment for refusing it. | By reading, after most admitted frames had holes in overload. | A stream whose last floor was tight does not wait. |

The catalog's fix is a trade. A frame may now be refused for a timestep that another gateway saved a moment ago, if the catalog stalls
just then. The time promise is the one that users were given first.

Racing uploads through two gateways (756 pairs), and datasets deleted and made again under streams (18 times, 772 frames), broke nothing
while holders and catalog members failed.

## A flood got in through the link

The goal is that a flooding user costs the others at most 1 dB. On 30 real holders it cost 3 to 4 dB. The simulator made it plain
(`dlvr simulate --grid 12 --holders 60 --gateways 2 --slowdown 2:20 --users 16 --rate 4 --flood N`, the others' headline in dB for seeds 1 and 2):

| | no flood | 4 streams | 16 streams |
|---|---|---|---|
| further frames in the holders' background (`651e105`) | 41.7, 44.4 | 40.1, 42.1 | 26.5, 27.9 |
| the same, with a 20 Gbit/s link | 42.2, 44.5 | 41.6, 43.5 | 41.5, 43.7 |
| they also price the link as 5% as wide (kept, `4db9804`) | 41.7, 44.4 | 40.0, 42.6 | 40.0, 41.2 |
| they are also refused once the link is 3% full | | 41.4, 42.5 | 40.1, 42.4 |

Holders have a background class, and the link has none, so the flood set its price for everyone. The last row gains little, and would
refuse frames that can be drawn. The goal is missed either way.

## The soak

`bench/soak.py`, 30 minutes, on the code of before these fixes: 12 slowed holders, 5,400 settled requests, a new dataset and a deletion
every few seconds, and a holder killed, paused or wiped every 12 s. No promise was broken, and nothing was refused.

| medians, first and last five minutes | memory, MB | descriptors |
|---|---|---|
| two gateways | 26 to 40, and 39 to 46 | 43 to 44, and 45 to 48 |
| four holders | 21–27 to 20–31 | 29–32 to 27–29 |
| a catalog member | 102 to 225 | 54 to 54 |

Threads and queues were flat. One gateway was level for the last ten minutes, and the other still gained 1.3 MB in the last five, so a
slow leak is not ruled out. The member's folder grew steadily to 471 MB. etcd trims its log only at a snapshot, every 10,000 entries, and
the run did not show that happening.

The gateways' creep is the allocator's. In a later soak of 8 minutes they went from 40 and 20 MB to 48 and 29, while what was allocated
(`dlvr_heap_bytes`) went from 7 MB to under 9. That figure includes the freed pieces that each of 34 threads keeps. With those caches off
(`GLIBC_TUNABLES=glibc.malloc.tcache_count=0`), a gateway's 3.2 MB grew by 21 kB over 1,800 POSTs, 1 kB over 180 streams that hung up in
mid-drag, 21 kB over 72 datasets made and deleted, and nothing over 15 restarts of holders. A leak of a few hundred bytes a dataset is not ruled out.

Thirty minutes at `ac5bcc5` again had 5,400 settled requests, with no broken promise and no refusal. By sixths of the run:

| | first | fourth | last |
|---|---|---|---|
| two gateways, MB allocated | 8.0 and 7.3 | 9.6 and 8.7 | 9.7 and 8.7 |
| four holders with caches of 32 MB, MB allocated | 14 to 21 | 16 to 28 | 18 to 29 |
| a catalog member, MB of memory and of disk | 102 and 143 | 199 and 268 | 245 and 390 |

Descriptors, threads and queues were flat. The holders still gained up to 2.2 MB in the last third, which their caches would explain. The member made
four snapshots and deleted its oldest log file. It had five of 64 MB left, which is as many as etcd keeps.

## Sanitizers

The `tsan` preset's program crashed before `main`: `target_clones` in the PNG writer runs its resolver before the sanitizer has started.
That build now has no clones. At `a1fb0c8` neither build then reported anything:

| build | cluster tests | result |
|---|---|---|
| address and undefined behaviour | 144, in api, cases, disks, ingest, keeping_records, promises, repair, saving and security | 143 passed. One had late frames, just as a much larger job of higher priority took the machine. It was not run again. |
| thread, with the resolver's hooks patched out by hand | 82, in api, disks, ingest, keeping_records, promises and saving | All passed. |

At `dbd0269` both builds ran all 202 cluster tests but those of the viewer and the package, side by side, at load averages of up to 120. Neither reported
anything, and each failed one test. Under the thread sanitizer, a refusal came after 290 ms and timeouts came early. Under the address sanitizer,
`test_an_old_frame_never_replaces_a_new_one` got a black frame while its holders were slowed a hundredfold for 4.7 s. Its blocks probably ran out of time, but
its manifest was not kept, and four more runs that printed the manifests did not repeat it. It was [traced later](bugs/black-frame-under-sanitizers.md).

## The second round

At `5f3207d`, with new seeds (911 and 912), the seven scenarios sent 4,812 requests. None was late or out of order, and no picture was
wrong. What remains:

- **One `timeout` came early.** On a 30 Mbit/s link a frame stopped drawing 516 ms before its limit, to leave time for sending. The work
  was really sent, but the judge allows 447 ms. A run in overload just before had one too, and two answers that were late at one
  instant on both gateways.
- **Many frames have holes**: 10 to 20% of the pictures in five scenarios, and 35 to 62% in overload or without regions. All have true
  events. Limits from 100 ms, outages and a starved machine all play a part, but admission is too hopeful.
- **One request in the deletion scenario showed other voxels than its dataset's**, in both its frames, of 423 frames in all. The frames were not
  kept, and a rerun did not repeat it. 1,800 frames of that size and volume were right. The likely cause was then shown directly: while
  two catalog members stall, another gateway draws a deleted dataset for up to 0.8 s after the deletion was acknowledged.
  [recalls.md](recalls.md) has the fix.

The scheduler then changed once more, so six scenarios ran again at `a900c90` (seeds 921 and 922, 4,288 requests). Again none was late, out
of order or wrong. One more `timeout` came 488 ms early on the narrow link. Without regions, three `timeout`s of 8 s frames ended after 1.2
to 1.9 s, and **the judge found no decline for them**. Each lasted over a second, and the judge looks only that far for a task in a log, so a
paused or cut holder that declined on its return would explain them. The logs were not kept, so that is a guess.

## Tests that their authors had changed

| test | verdict |
|---|---|
| The codec's finest precision, loosened from 3e-4 to 6e-4 | 3e-4 was wrong, but the steps give a bound of 4.6e-4. It is now that. |
| The histogram's quantiles, within 0.02 | At the 1% quantile that would pass the minimum. The tails now get half their share. |
| The score's error, no longer checked at level 3 | A weakening, and not needed. The check is back. |
| The viewer's old frame, with another way to provoke a refusal | As strict as before. But on a slow machine the frame would be dropped merely for being late, so its limit is now 60 s. |
| `dlvr verify` also looks 1e-7 pixels aside for a jump | Within the hundredth of a pixel that is allowed, and it accepts nothing new away from a jump. |
| `dlvr bench --gateways-may-fail` counts silence from the first unanswered deadline | Sound: a stream that speaks again still owes its ending. |
| Two upload tests: a larger array, and no wait for regions | As strict as before. |

## The third round

The scheduler, the codec, the ray caster and deletion had all been reworked. A new auditor began at `eafa194` (seeds 1301, 1311 and 1312),
and added four scenarios: odd views and extreme transfer functions, large figures among small frames, the whole catalog down, and
deletions and revocations while nodes of every role stall.

The early `timeout`s of the second round were a real fault, and the new scheduler had made it far worse. The question that found it was:
*what can one request do to another that has already been admitted?*

| fault | seen | fix |
|---|---|---|
| A request got its slot on the outgoing link before it was admitted, and every other frame allowed for its whole PNG. A frame's time never moves back. | A **refused** 4096² request ended another user's 2 s frame after 113 ms, with 96 blocks missing. On 30 Mbit/s, frames of 700 ms had `timeout`s that ended after 20 to 56 ms. | Slots are reserved on admission. A request that would take over a quarter of an admitted frame's time is refused. A large PNG that can wait gives way (`50005c5`). |
| Every floor was urgent, and admission counted all pending bytes, whatever their deadline. | While one 4096² frame with a limit of 60 s was drawn, every 2 s frame was refused, and was told to ask for 50 to 136 s. | A patient frame's heavy floor goes to the background, whose bytes count only once the link is full (`777bc55`). |
| A refused floor counted as a usual one. | After a refused 4096² request, an idle cluster drew the next two frames mostly at level 3. | Only admitted floors count. |
| The wait behind a stream's own PNG was guessed from the client's link, and not the gateway's. | On 30 Mbit/s, nine refusals in two runs came after 229 to 626 ms. | The scheduler knows when that PNG will have left. |

The simulator's figures for the default load were the same before and after each fix. On 100 Mbit/s the first moved the headline by 0.4 dB at most.

My first fix for the second fault fell back to an urgent floor whenever the background looked too slow. That is just the case of the heaviest
floors, and the refusals stayed. One that needs over 5 s of the whole fleet is now never urgent.

**On 30 Mbit/s the judge still reports `timeout`s that end 320 to 680 ms before the limit**, in 7 of 146 final frames. That is what two
PNGs of 1024×768 are allowed on that link, and the work had really been sent. The judge knows nothing of links, and I left its limit alone.

The second round's guess about `timeout`s with no decline was right. With holders paused for 1.3 s, one read its task on its return and
declined it, and the judge had looked for it for only a second. It now counts that second from the holder's return.

| test that its author had changed | verdict |
|---|---|
| The score's error, against the drawn picture rather than the sum of blocks' errors | As strict, and the better truth. |
| The score's effort, against the scenes that holders draw | As strict. Coarse levels without regions are no longer covered. |
| The codec's share, from 0.65 to 0.7 | A weakening, and not needed: all 72 cases meet 0.65. It is back. |
| The viewer's refusal, on holders ten times slower | As strict. It tests the banner, and had relied on a slow ray caster. |
| Partition trials that let any stream break | The old trials were wrong, since a gateway that is cut off may hang up. But only those on the cut-off side may. As committed, the trials forgive only those, and no late request. |

### On the final code

All ten scenarios ran again on the sources of `b0d2051`, with seeds 1421 and 1422, at a load average of up to 105. Of 5,790 requests none was
late or out of order. No picture was wrong, in 16 pixels of each frame, or 1,024 for odd views. Every event was borne out by a holder's log or
a recorded outage. With seed 1423, 32 deletions and revocations held for all 18,633 requests.

- **One frame on the 30 Mbit/s link still fails the judge.** Its `timeout` ended after 1,064 of 2,000 ms. That fits the two PNGs and the
  quarter that later frames may take, but I did not trace it. Allowing for a PNG's likely size, rather than 1.5 bytes a pixel, would give most of that time back.
- **Admission is still too hopeful.** 8 to 21% of the pictures had missing blocks in five scenarios, 29% in overload and 34% without regions.
  Those with a narrow link, huge frames or odd views had 4% or less. All had true events, and holders were failing throughout.

**After the price's change (`4436b3f`) the audit fails in two of ten scenarios.** Each ran once, with seed 2207, three at a time, at a load average of up to 57. Of 6,248 requests none was late or out of order. No finding was traced or run again.
- **`odd` drew a picture that differs from the reference**, one of 864: a 33×33 frame with 63 of 1,024 checked pixels off. Pixel (5, 17) is 255, 128, 0, and the reference is 0, 0, 0.
- **`narrow` has four `timeout`s with time left and no decline.** They ended after 1,514 of 2,000 ms (512×512), and after 1,047 and 1,053 of 2,000 ms and 121 of 700 ms (1024×768). The last audit had one.
- Pictures with missing blocks, previews included: 75% in `overload` (29% before), 54% in `bare` (34%), 12% in `narrow` (at most 4%), 15 to 22% in five others, 2% in `huge` and none in `odd`. The seed and the load differ too, so this does not show that the change is the cause.

The wrong picture was traced afterwards, and 0.1.0 has it too. The eye was moved by 10⁻⁹ voxels to settle who owns a face, so from a camera on the
volume's face every outgoing ray had a tiny length. Only rays that lie in a face are moved now. Of random odd views at opacities of 10⁵ and 10¹², 5 in
2,363 were wrong before. Afterwards those five are right, and 1 in 978 had one pixel off by 2, on a ray at 10⁻⁶ radians to a face. The audit was not run again.

## The fourth round

A new auditor added seven scenarios for what had no test under load: a 10 Mbit/s link (`trickle`), a link that chokes, short stalls that
look like that (`stutter`), spells in which every holder is throttled, a paused catalog leader, and gateways that retire or fail under the
Python client and `dlvr bench`.

All 17 scenarios ran at `4c27837` with seed 3102, and nine had run with seed 3101 on a build of a few commits before. They ran two or three at a
time, at load averages of 21 to 84. Of 13,008 requests none was out of order, no picture was wrong, and none was late but on 10 Mbit/s.
With seed 3103, 43 deletions and revocations held for all 22,923 requests.

| scenario | seen | who is wrong |
|---|---|---|
| `narrow`, seed 3101 | A 1024×768 frame with a limit of 700 ms came after 210 ms, in 27 kB, with 1,434 of 1,728 blocks missing. Its `timeout` ended at 200 ms. | The product. By reading, the stream's last frame, of 1×4096, was mostly manifest, and so doubled the allowance for the next PNG. |
| `trickle` | 24 of 563 and 11 of 536 requests were late, by up to 2.7 s. Most were requests of 40 kB, which took about 430 ms each to enter the gateway beside the holders' answers, or came behind those. | The product, since the clock runs at the client. Some drags sent more than the link carries, but single requests were late too. |
| `trickle` | Nine frames had `timeout`s with time left. One of 2 s came after 1.5 s, all black, in 16 kB. | The product. It keeps time for 1.5 bytes a pixel, but a picture with holes needs far less. So the judge keeps its limit on narrow links. |
| `failover` | `dlvr bench --gateways-may-fail` reported late answers and starved streams from a gateway that stalled and came back, after its users had moved on. | The benchmark, whose manual says that a silent stream is no violation. |
| `choke`, seed 3101 | Six `failure`s named holders that the gateway had not heard for 2 s, and two tasks reached their holder over a second late. | The scenario, which did not record the choke as an outage. It does now, so `failure`s are not checked during it. |
| `failover`, seed 3101 | The Python client reported `late`, in time, when its gateway was cut 1.1 s before a limit of 4 s. | The scenario, which allowed a fixed time to notice a stall. The client takes up to 0.3 of the limit. |

A choked link was noticed within 4 s, and no frame was late. But each gateway's figure stopped at an eighth of its peak, about 100 Mbit/s, where it
had 20. Short stalls were not taken for a choke. `dlvr render` and the viewer fail over only in tests without load.

| test that its author had changed | verdict |
|---|---|
| A choked link's figure falls within 3 s, not 2 | A weakening, and not needed: 2 s passes at `4c27837`. |
| The best cuts, on a fleet so large that a frame does not move the price | Narrower. The old check knew only the marginal price, and fails 150 of 200 seeds, so it had to go. But nothing now holds the cuts to the best where a frame does move the price. |
| The simulator's random faults, with 3, 10 and 110 region copies for 4, 10 and 40 | Another workload, which follows the default. It hides nothing: 300 seeds pass with the old one. |
| A patient PNG costs others nothing, rather than 100 ms | Stricter. |
| Cluster tests fail if a node logs a bug | Stricter. |
| Cluster tests keep their ports, know a process by its start time, and collect garbage only between tests | As strict. No limit, timing, workload or seed changed. |
| The inlet's and the scheduler's tests, and the stage's finest level | The same checks, under new names. |

## After the last fixes

Another auditor, a model like the others, ran all 17 scenarios once at `289d806` with seed 3201, and `narrow` and `failover` with seed 3101, at load
averages of 6 to 70. No scenario had checked the promise about saved blocks under load, so `saving` is new. Its 69 uploads were all saved, and read back
while two of a block's holders were paused, killed, cut off or wiped. Of 8,858 requests none was out of order, and no picture was wrong.
With seed 3203, 40 deletions and revocations held for all 23,575 requests. `narrow` and `failover` now pass. **`trickle` still fails.**

| seen on 10 Mbit/s | who is wrong |
|---|---|
| Of 493 requests, two refusals and one frame were late, by 21 to 77 ms. All three were requests of 40 kB. | The product, since the clock runs at the client. The assumption that a request arrives without delay covers it. |
| Eleven final frames had every block missing, in 9 to 32 kB, with `timeout`s that ended 283 to 617 ms before the limit. | The product. The docs describe the time kept for a PNG, but by the promise about timeouts these frames' time had not run out. |

Pictures with missing blocks were 67% in `bare`, 38% in `overload`, and at most 23% elsewhere. The Python client reported `late`, in time, for 4 of 165
requests while gateways failed. Still not checked under load: failover of `dlvr render` and the viewer, refusal of uploads without three groups, and
whether a refusal was needed or its `retry_limit_ms` would do.

| change to a test or judge | verdict |
|---|---|
| `dlvr bench --gateways-may-fail` excuses a stalled gateway that comes back | It matches its manual, and order and pixels are still checked. But it is laxer than the headline's definition, which sets apart only gateways that the test stopped: one missed probe excuses any gateway. `failover` lost 14 of 231 and 22 of 186 requests, so read that count beside the headline. |
| `choke` counts as an outage of every holder | Weaker than needed: it also stops checking that a `timeout`'s work reached its holder. Judged without that excuse, nine frames were flagged. Two had tasks that arrived after 1.1 s. Seven had `failure`s of holders whose sockets had been silent for at least 1.1 to 2.3 s, which the docs count as cut off. So nothing was hidden in this run. |
| `failover` allows 0.3 of the limit to notice a stall | Sound. The client waits a fifth of the limit for a probe, and half as long between probes. The docs do not give that figure. `late` must still come in time. |
| The best cuts, at a price that the frame moves | As strict as at `d9bbc23`: the same 200 markets, and the exact optimum. It shares `Toll` with the product, so it checks the search and not the price. |
| A choked link's figure falls within 2 s; the simulator's 4, 10 and 40 region copies | Both are as they first were, and pass. |
| The stage's PNG size and client speed | Their defaults change no older test. |

## The soak of 0.2.0

`bench/soak.py` runs 12 slowed holders and two gateways. It makes and deletes a dataset every few seconds, and kills, pauses or wipes a holder
every 12 s. On four cores of an AMD EPYC at `23bece2`, none of 5,040 settled requests broke a promise or was refused.

| medians of five minutes | first | fourth | last |
|---|---|---|---|
| two gateways, MB allocated | 6.6 and 7.1 | 6.9 and 7.5 | 6.8 and 7.5 |
| two gateways, MB of memory | 15 and 29 | 21 and 31 | 22 and 31 |
| four holders with caches of 32 MB, MB allocated | 14 to 23 | 16 to 34 | 17 to 33 |
| a catalog member, MB of memory | 88 | 197 | 230 |
| a catalog member, MB of disk | 145 | 269 | 391 |

Descriptors, threads and queues are flat. A member's disk has not levelled off by then: etcd trims its log files of 64 MB only once it has more than five.

## The audit of 0.3.0

Again by someone who wrote none of the code, with new seeds. The load average ran from 1 to 80. The promises were those of
[promises.md](../docs/promises.md), [storage.md](../docs/operating/storage.md), revocations, borrowing, blending and tiles.

| what is new | how it was checked |
|---|---|
| Borrowing | `audit.py borrow`: close views of 128³ blocks. Holders are killed, paused, cut off or slowed just as they borrow or lend. A dataset is deleted and made again from other voxels. |
| Blenders | `audit.py blend`: a 30 Mbit/s gateway, and the same faults on holders that own a band. |
| Admission | `audit.py idle`: one request at a time with no fault. It must be whole or refused, and a suggested limit is tried. |
| Tiles | `audit.py tiles`: odd views under faults. `audit_precision.py`: every pixel, on fields and ramps that make the omitted bits matter. |
| The upgrade, and `dlvr recover` | `audit_keeping.py`: 0.2.0 stores every kind of bit pattern. Up to all holders are killed during the conversion, again and again. Then two holders and the whole catalog are wiped, and nodes of every role fail during the recovery. |

From `9b11a9c` to `1a2c692`, 31 runs of `audit.py` made 12,321 requests, 4,702 of them on the last. No frame went backwards or broke the order rule, and no `failure` was false.
Two upgrades and recoveries gave back all 243 and 284 acknowledged blocks bit for bit. Eight deletions and revocations held against 5,376 requests.
Under faults three pixels were wrong, all with the colours of the steep ramp below. The one that was drawn again was wrong without faults, tiles or borrowing too.
Only 8% and 22% of the old packs were left at the first kill, since `dlvr up` returns late.

| what broke | seen | could load explain it? | at `7a3b5d9` |
|---|---|---|---|
| A suggested limit was refused. | 3 of 8 at `9819990`, since a refusal before ranking left out the floor. Then 4 of 20, where a first forecast was 2.4 to 3.6 times too low. | No | Both causes are fixed. Not seen in two runs of `idle`. |
| An idle cluster admitted a frame, and it had holes. | 219 of 220 blocks, at 2048² with 1,024 points and a suggested 5,841 ms (`audit.py 931 idle`). The trial missed a cost of over 3.5 times the forecast. Once also 9 of 1,083. | Only the second | Addressed ([admission.md](admission.md)). None in 54 requests. |
| Hopeless work was recorded as a `timeout`. | Three times before `3479882`. Three times after it, each sent about one round trip before the end. | No | Still open: see below |
| A picture that left early listed its open tasks as `timeout`s. | Once, 5.4 s before the limit of a 4096² request (`audit.py 935 huge`). | No | Narrowed, and still open: see below |
| A blended frame's `timeout` ended 454 ms before its limit. | Once in three runs (`audit.py 9505 blend`). That time is kept for the seal, which then took under 100 ms. | No | Addressed. Not seen in two runs. |
| A new stream's first answers were late. | They wait behind 516 pings. One Python thread answers those in 11 ms, and six in one process need 600 ms. With 24, refusals took up to 2.3 s (`audit.py 9202 eager` has six). | No | Narrowed from 2.3 s to 285 ms |
| A steep, opaque ramp that changes colour gave wrong pixels. | Of 156,672, none at an opacity of 100 per 16 voxels, 1 at 10³, 22 at 10⁵ and 41 at 10⁶, by up to 11. Each is within the reference's range over a thousandth of a pixel. 0.2.0 does the same. | No | Fixed, but for a ray in a face: see below |
| A transfer point at a subnormal float gave wrong pictures. | 9 of 40 frames of a field that has such values (`audit_precision.py 9303`). 0.2.0 does the same. | No | Fixed, and not seen again |
| A view with no visible block was refused. | Three times, at limits of 100 and 150 ms (`audit.py 9505 mixed`). Admission adds the fleet's backlog even to an empty floor. | No | Fixed, and not seen again |
| A refusal came after 221 ms. | Once, at a load of 74. | Yes | Not seen again |

The late answers looked like a stall of both gateways, until they came at the same place in every run. The other scenarios now open their streams one at
a time, and `eager` keeps the old way. The first fields of `audit_precision.py` had no exactly constant tile, and so missed the fault that `ac4c374` fixed.

Not checked under load: the viewer, failover of `dlvr render`, damaged tiles at a lender, and more than 18 holders.

### Tests that their authors had changed since 0.2.0

These were read, and not run against broken code. No fault test of 0.2.0 has a looser limit, timing, workload or seed.

| change | verdict |
|---|---|
| `promises.py`, the cold starts, the start rule, the 409, the upgrade, racing uploads, the store, HDF5, all-NaN, `test_launch.py`, `test_deploy.py`, `test_python_client.py` | As strict, or stricter. Sizes on disk are now measured and not worked out, but must still match exactly. |
| Streams that vanish | As strict. It waits the same 0.5 s for no message, since pings now make the socket readable. |
| `ATinyPicturesManifest…` | As strict: the same 50 ms, about a later deadline. |
| The best cuts | The exact optimum as before, in 200 markets and not 400. `BuysLessWhenOthersPressOnTheHolders` has no direct heir, though `prices_test.cpp` has the feedback. |
| `RefinementUsesTheTimeThatThereIs` | Weaker. A block counts as late from 250 ms and not 200, by its soonest finish, so nothing bounds the blocks in between. |
| Cold bricks | The same assertions, but the pass has 300 ms and not 10 s. |
| The inlet's tests, and `ARemovedMemberIsLeftAlone` | Deleted with their code. |
| The upload queue | It no longer asserts that a failed holder's batch is incomplete, which the queue no longer decides. |
| The regions' allowance | It is of the floats' size, so it is laxer by the coding's ratio. |
| The simulator's holes | Laxer: a frame with holes scores 0 only if it is 0.5 dB below level 3. That is the headline's own rule, and the test still demands no holes. Older simulated figures do not compare. |
| `test_catalog_chaos.py` | Both corrections are sound. Raft cannot return from three empty members, and every block must still be there after `dlvr recover`. Waiting for etcd only makes sure that there is a file to damage. |
| `test_damaged_catalog.py` | Weaker than its first version. It counts copies that are set aside as kept, so it would miss a saved block being set aside, though it reads each back. Three of its seven cases went, among them a flip in a checksum's tag. |
| `test_recovery.py` | Sound. A grace of 600 s keeps repair from spoiling its count of copied bytes, which is still 0. |
| The viewer's labels | Its own assertions need no slowdown. But the frame that made it drop one had every block missing with no fault, like the second row above. Dropping the slowdown did not fix that. |
| `NotEvenALastTryIsSentWithoutHope` | The same assertion on holders ten times as fast. |

## The last audit of 0.3.0

By someone who wrote none of the code, against the same promises. Two or three runs shared six cores, at load averages of 14 to 150. There were 19 runs of
`audit.py` at `391cbfb` (seeds 9505 and 7401 to 7404) and 20 at `7a3b5d9` (7401, 7402, 7405 and 7406). No frame went backwards.

| at `391cbfb`, seed 7403, unless it says otherwise | result |
|---|---|
| `audit_precision.py` | No wrong pixel in 140 frames. |
| `audit_recalls.py` | 20 deletions and revocations held against 9,729 requests. |
| `audit_keeping.py` | All 221 blocks were whole after the upgrade, and all 223 after the recovery. The conversion had ended before the first kill. |
| `audit.py 7402 saving` | All 85 uploads were saved and read back. |
| `audit.py hot`, which is new, at both commits | 19 datasets of one name were each drawn until a holder kept them decoded, and then deleted. All 456 frames were right. |

| what broke | seen | now |
|---|---|---|
| **The order rule.** Blocks were missing with no event. | Once in `7405 bare`, and then in 73 frames of 575 requests in `7406 wiped`, which was written for it. A holder's "absent" leaves no record for a piece of several blocks, and recovery's new limit of 16 pieces a tick put off their next try past the end. | Fixed by `f0c7b6b` |
| Outdated views were superseded after up to 908 ms, for a limit of 100. | `7401 huge`. They had missed their refusal, and waited for black PNGs of 4096². | Fixed by `09c0452` |
| A holder handed back every new task that was ahead of a late one. | A copy that logged it counted 569 in three runs. 126 were needed, 419 would each have fitted alone, and 24 saved nothing. | Fixed by `59ffed4`, by reading |
| Hopeless work was recorded as a `timeout`. | 8 frames at `391cbfb`. One cause was that only one share's round trip counted, and that is fixed. Tasks are still sent with no time left: 5 frames at `7a3b5d9`, and 53 in `wiped`. Most have limits of 300 ms or less. | Open |
| Frames of 8 to 16 million pixels stopped drawing 280 to 660 ms before their limit. | Five in `7401 huge`, three of them black. None in `7405 huge`. | Open |
| A pixel was 50 off. | `9505 mixed`, and again with no fault. Its ray lies in a block's face, under an opacity of 10⁶. It is right at 10³, or a thousandth of a voxel aside. | Open. It is one of the manual's assumptions. |
| Answers were late on a gateway's link of 10 Mbit/s. | 7 of 426 and 11 of 495 in `trickle`, by up to 1.5 s. Those that were traced followed a drag of 40 kB requests, which sent more than the link carries. Two `timeout`s had time left. | Open |
| Refusals were late, by up to 113 ms. | 5 of 3,201 in `overload`, four as 24 streams opened at once. 17 more, and one late frame, while three runs overlapped and the recorder itself stalled. | Open |
| A refusal was needless. | Four times. Three were in a stream's first second, while its link still counted as 5 Mbit/s. | Open |
| Seen once, and not traced | A blended frame was 46 ms late (`7401 blend`). A drag had no picture within 150 + 200 ms (`7405 narrow`). Python reported `late` though another gateway had time (`7402 failover`). A `timeout`'s task was not in its holder's log (`7406 wiped`). | Open |

One alarm in `7401 bare` was the judge's: the holders' logs show that the three blamed holders had the block then.

Three scenarios ran again at `ebb9468`, with 1,561 requests. The order rule held, no picture was wrong, and no frame was late.

| run | seen |
|---|---|
| `7406 wiped` | One refusal took 262 ms. Its events were not judged: with a trial of the same fix they were 88,000, and the judge had not finished after 5 minutes. |
| `7405 bare` | One hopeless `timeout`. Two others ended 262 and 264 ms before the limit, where 250 is allowed. That commit keeps 100 ms more for sending, which is the likely cause. |
| `7407 mixed` | One needless refusal. |

Not checked: any later commit, kills during the conversion, damaged catalog members under load, `choke`, `retire`, the viewer, failover of `dlvr render`, and more than 18 holders.

### Tests that their authors had changed since `289fc95`

These were read, and not run against broken code.

| change | verdict |
|---|---|
| `test_damaged_catalog.py` | Stricter. It again demands that nothing is set aside, and the three cases are back. |
| `test_regions_add_at_most_a_quarter` | An addition, so stricter than `289fc95`. It is laxer than 0.2.0, which held ordinary voxels to a quarter on disk. Their author measured 25.7%, and the manual now counts floats. |
| `member_proxy.py` | As strict. It loses only delays of its own making, and can now add one on purpose. |
| `start_rule_test.cpp`, `spare_buffers_test.cpp`, hot bricks | As strict, for the new rules. The old checks of a hot brick stay, on a small one. |
| `pack_fuzz.cpp` | It covers more, but one check is laxer: any damage excuses any file that stays. The format does say that damaged files stay. |
| `RefinementUsesTheTimeThatThereIs` | Stricter on late blocks, which count from 200 ms again. But its shortest time went from 1 ms to 0, needlessly: 1, 2 and 5 ms pass. It is 1 ms again. |
| A lone user's prices | Their own backlog still costs exactly nothing. A large pass now has a price by design, which is held only within a factor of about six. |

## Twenty scenarios on four shared cores

Each ran once or twice, with seed 8101 or 8102, at load averages of 30 to 150. No picture was wrong, and no frame went backwards.

| scenario | result |
|---|---|
| `wiped`, `mixed`, `catalog` | Passed with both seeds. The earlier breaches, on three cores, did not show. |
| `bare`, `odd`, `figures`, `stutter`, `saving`, `leader`, `tiles`, `borrow`, `hot`, `blend`, `retire`, `failover` | Passed. |
| `mass` | One alarm was [the judge's](bugs/judge-overlooks-filling.md). Then it passed. |
| `spells` | One needless refusal, 1.7 s after a slowdown by 1,000 had ended. Other floors were still overdue, and that refuses a frame before its size is known. |
| `overload` | In the first half second of 24 streams, 14 refusals took up to 384 ms and three frames had untrue `timeout`s. One later refusal was needless. |
| `trickle` | Fails with both seeds, after [drags that outrun the link](bugs/request-time-not-counted.md). |
| `choke` | Fails, both before and after the rule for stalled groups. While the link is a twentieth of what it was and drops packets, `timeout`s end early, and holders that cannot be heard get `failure`s. No final frame was late. |

## Seven scenarios after the fixes for narrow links

Each ran once with seed 8102, on four cores at load averages of 54 to 103. No picture was wrong.

| scenario | result |
|---|---|
| `spells`, `eager`, `idle` | Passed. `spells` also passed just before these fixes, so its needless refusal was not reproduced. |
| `narrow`, `gateways` | One hopeless `timeout` each, at limits of 150 and 100 ms. |
| `trickle` | Fails. 10 frames have holes, where 32 had. Two answers were late, at the place where a user drags with [1,024 points](bugs/request-time-not-counted.md), one refusal was needless, and one `timeout` ended 281 ms early. |
| `choke` | Fails. While the link is choked, no answer is late and no holder gets a false `failure`, but ten frames' `timeout`s [end early](bugs/small-late-floors-end-early.md) or name orders that had not arrived within a second. Before and after the choke, refusals are up to 0.5 s late and more `timeout`s are untrue, probably since its traffic overloads four cores. |
