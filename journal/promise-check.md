# Checking every promise under faults

Do the promises hold with default settings, while nodes of every role fail under load? Until now the cluster tests had turned frame sharing off.

**No run had a wrong pixel, a wrong number or a lost block.** Two faults were found and fixed. Holes and late refusals remain.

## Method

The brief, the contract and the manual make 236 promises that can be checked from outside. A recorder, written apart from the system and not kept in this repository, notes all that clients send and get. A checker then holds the record against each promise.

| | |
|---|---|
| cluster | 12 holders slowed 3 to 60 times, 3 gateways and 5 catalog members. Four holders are part-time, and four have no open port. Only the log level is not the default. Two runs also shortened the scrub, the grace period and the orphans' age, and flipped bits. |
| clients | POSTs and drags; crowds of 8 to 20 on one view, who join late, leave, move on, differ in one key or lose their token; idle sharpening; reductions; uploads, derivations and deletions under recurring names; reads; `dlvr render` |
| faults | Nodes killed, paused, cut off, slowed, wiped or rolled back, two at a time; a group, the catalog or everything at once; the catalog wiped; owners' pauses and limits; a night without the part-time holders |
| truth | A separate ray caster in double precision, on 48 random pixels of each frame. Its cuts, surfaces, second fields and transparency were written from the manual alone. NumPy for reductions and derived fields, holders' logs for events, and their disks for copies. |
| the checker's own test | It catches each of 42 breaches that are forged into a record. The direct probes of owners' limits and of recovery have no forgery, nor do the checks of a night's repairs, `dlvr render`, or the recent pictures' reuse and memory. |

All ran on six cores that other work shared: they were 0% to 79% idle, and the recorder's worst lag was 18 to 258 ms. A case counts as *starved*, and not as broken,
if that lag and the kernel's count of the nodes' waits for a core can explain it. That is generous, so these runs say less about time than about truth.

## Counts

There were 24 runs of 40 to 100 s, with 10 seeds, on builds from `2ee9cbb9` to `a363e0f6`. They had 845 outages and 77 harmed disks, and gateways shared 6,740 frames.

| check | cases | broken | starved |
|---|---|---|---|
| Pixels equal the reference | 27,762 | 0 | |
| … with fewer rays; of repeated requests; of those, on a dataset made again | 13,817; 11,491; 2,451 | 0 | |
| … with cuts; surfaces; a second field; transparency | 4,498; 3,589; 3,911; 1,967 | 0 | |
| The order rule; the order of frames | 28,576; 19,852 | 0 | |
| A revoked token gets no frame | 1,247 | 0 | |
| Reductions equal NumPy's; have the same bits again | 3,048; 1,820 | 0 | |
| Reads are exact; of derived blocks | 63,154; 1,073 | 0 | |
| Three sound copies in three groups at the end | 46,293 | 0 | |
| Final frames on time | 13,651 | 0 | 2 |
| Refusals within 200 ms | 7,027 | 5 | 191 |
| No holes without a holder's fault | 17,447 | 10 | 22 |
| No holes with one or two holders lost or slowed | 8,504 | 59 | 4 |

One run had AddressSanitizer in the gateway's sharing, scheduling, delivery, frames and reductions (25 files). It shared 732 frames, and reported nothing.

## Fixed

**A wiped holder went unnoticed** (`3953c227`). It lacked 258 copies for 73 s, while the status counted no block as short. Holders are audited in rounds, and one could not join a new round until the slowest of its last had finished.
Now a holder that connects leaves its round. A report of damage still waits for the round's end.

**Deriving collapsed on slow holders** (`ebf75a94`). After 3 s a cube was also given to a substitute, which fetched all its inputs from the busy holders, and asked a further one after 0.5 s. None of that work is cancelled.
One derivation had not ended after 180 s, reads of voxels waited over 60 s, and repair stalled. That run has 51 of the 59 holed frames above. Its seed had none after the fix.

| 36 blocks on 12 holders, one run each | slowed 30 to 120 times, idle | 25 to 100 times, beside three users |
|---|---|---|
| before | 46 s | a 503 after 51 s |
| substitutes after 30 s | 22 s | 29 s |
| and a further source after 3 s (chosen) | 14 s | 23 s |

The cost is that a holder whose disk hangs holds a derivation up for 30 s. Beside a derivation on such a fleet, a read of voxels can still take 17 s.

## Open

| breach | how often | cause |
|---|---|---|
| An admitted frame has holes, with no holder at fault | 10 frames: 9 with `every_ray`, and 7 of surfaces. Seven of the 59 are of this kind too, and one suggested limit. A lone user on an idle cluster had holes in 1 of 5 admitted frames of surfaces, and in 0 of 47 of volumes. | Probably a low forecast for a new style, which shows only once a refusal would be late |
| A shared picture's timeouts end up to about 90 ms too early | 129 events, in two runs | Probably a young stream's link is taken to be slower than it is |
| A healthy holder gets a `failure` for a `colour_by` field that lies apart | 64 events | As the manual says, it cannot fetch that field from a holder with no open port, or while it has none itself |
| A 409 takes 0.6 to 1.3 s | 5, with limits over 5 s | It waits for a catalog that has lost members. This was known. |
| `…/holders` leaves out a live but slow holder | 5 | It did not answer within about a second. Under an owner's limit of 2 Mbit/s, orders reached it up to 2 s late, and one frame had a hole. |
| A list lacks a dataset that another gateway had acknowledged | 1, 0.2 s after a cut | Probably answered from memory, which a list does not say |
| A revocation takes 4.5 s, not under 4 | 3, in one outage of two gateways | Not traced |
| `dlvr render` takes 3.5 and 4 s for a limit of 3 s | 2, on full cores | Not traced. The time includes starting the program. |
| `dlvr fault slow NODE 1` does not end a slowdown at once | 8.5 s in a small case, and apparently 130 s in one run, where repair waited too | The throttle sleeps off what it charged at the old factor |

## Wrong guesses

- Sharing was expected to break first, as the least tested part. The faults were in repair and deriving, and showed only on the slowest holders.
- The checker was wrong several times, and was corrected. It used 0.2.0's rule for timeouts, expected a projection of a box to have the whole volume's size, took a holder to be back before it listened,
  looked for a throttled holder's orders for only a second, gave a derivation a time limit beside frames, and waited for no copies to be due while uploads went on. It now also wants `repair.current` before it calls a cluster calm.

## Unchecked

The runs touch 114 promises, though not every clause of each. The other 122 rest on the project's own tests:

- Whether a refusal was needed, fair shares, the cancelling of work, slow client links, and more than 12 holders.
- Levels 4 and 5, which no cluster keeps. Automatic styles and cameras, and other origins and spacings.
- The viewer, with its rule for showing a sharper picture; the Python client; the loaders' formats.
- True power cuts, full disks, back-ups, drains and upgrades; security between nodes, and most limits of the API.
- Learning that a holder is part-time, changes of address, and an owner's limit on memory.

## Repeated at `49f342a9`

In eight runs with seed 7731, **98 promises held, 15 broke and 123 were unchecked**. No pixel or number was wrong, no block lost and no final frame late.

- 52 frames had holes: 12 with no holder's fault, mostly of surfaces with `every_ray`, and 19 for a `colour_by` field lying apart at night.
- That field also caused 155 `failure` events, and probably one reduction's declared gap.
- Beside a derivation on the slowest holders, one read of voxels and one repair each outlasted 60 s.
- Holders limited to 2 Mbit/s were twice missing from `…/holders`, and logged no order for 14 timeouts.
- A 409 took 2.3 s during a catalog fault.

## Repeated at `078603f1`

With seed 8842, **105 promises held, 8 broke and 123 were unchecked**. No pixel or number was wrong, no block lost and no final frame late.

- 15 frames had holes, 3 of them with no holder's fault. No `failure` named a healthy holder.
- Slow holders were three times missing from `…/holders`, and logged no order for three timeouts.
- Two refusals took 482 and 814 ms during catalog faults.
- Just after a loss of the catalog, two uploads got 409 `not_recovered`, and `dlvr recover` awaited "a holder" without naming the absent one. The checker counts both as breaches. Neither was traced.
