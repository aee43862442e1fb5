# Checking every promise under faults

Do the promises hold with default settings, while nodes of every role fail under load? A model that wrote none of the code checked 0.6.0 from outside. [The check of 0.5.0](#the-check-of-050) follows it.

**No run had a wrong pixel, a wrong number, a lost block or a late frame.** Two promises were broken, both by [known issues](../docs/known-issues.md): two frames had holes with no fault, and three refusals took 0.4 to 1.4 s.
The check was [repeated on the final code](#the-repeat-on-the-final-code).

## Method

A recorder notes all that clients send and get, and a checker holds that record against the promises. Neither is kept in this repository. They are those of the check of 0.5.0, with these additions:

| what is new | how it is checked |
|---|---|
| Fewer bits, and parts | The separate ray caster rounds voxels and cuts steps at parts' faces, as the manifest says. Close views of blocks of 128³ provoke both. |
| Spoiled caches | Running holders' parts and regions are deleted, truncated or have bits flipped. That counts as no fault, so it excuses no hole. |
| Refined datasets | Random trees of three tiers, with partial leaves and gaps without data. The checker builds each tier's field with NumPy, and tries every ray against every leaf. |
| Sealed datasets | Two half-loaded datasets, one of them refined, are offered the same bytes, other bytes and new blocks all along. They are also copied, and the copies are finished and drawn. |
| Uploads that holders pass on | Blocks of 64³ and 128³, with up to half of the holders dialling out. Loaders are killed, or paused for up to 10 s. |
| Packs of version 4 | At the end, every piece's checksum is tested. A copy counts only if its table has the checksum of the voxels that were confirmed. From run 61021 on, the disks are also listed straight after a load. |
| `margins_differ` | It must be the answer if two racing volumes have both won blocks, and never otherwise. |
| The Python client | From run 61014 on, it must end on time whatever the gateways do. Other requests are not timed while their own gateway is out. |
| The machine | Two threads on each core note how late they wake. An ordinary one shows a crowded core, and a real-time one a core that did not run. |

A cluster has 10 to 14 holders that are slowed 2 to 6 times, 3 gateways and 5 catalog members. It shares eight cores with the recorder. Its disks are in memory, unless a run says otherwise.
Limits are 300 ms to 2 s. Pixels are compared at 96 random places in each frame. Frames with cuts, surfaces, a second field or transparency are judged by `dlvr verify`, which is not independent of the project.

### Does the checker see faults?

- **A fault in the product.** One build ignored the checksums of tiles. With bits flipped in every cached part, it drew 7 wrong frames of 30, and the real build none (seed 61018, with 3,000 pixels a frame).
  That run slows the block's own holders so that the cache is used. **Two mixed runs of the faulty build, 61008 and 61013, did not find it.** One only deleted parts, and the other damaged them on two holders at a time.
- **Forged records.** Of 39 forgeries, 37 were caught. One of the others was a hole that was reported under another promise, and 40 further holes were all caught.
  The last was a manifest that left out its `bits`. The scheduler chooses bits that hardly show, so none of 36 such frames changed by more than the margin. With `bits:4` forced, 80 of 254 did, which is why run 61019 forces it.

## The runs

All are on `576a8541`, but for 61021, which is on `c918c189`. *Stall* is the longest that the machine kept a thread waiting. *Disks* were wiped, rolled back or damaged.

| seed | faults | seconds | outages | disks | final frames | stall, ms | breaches |
|---|---|---|---|---|---|---|---|
| 61001 | None | 30 | 0 | 0 | 224 | 24 | |
| 61002 | Any two nodes, with two part-time holders | 60 | 12 | 4 | 357 | 24 | |
| 61003 | Caches and holders, slowed 3 to 12 times | 60 | 10 | 3 | 392 | 26 | |
| 61004 | A restore of the catalog | 60 | 18 | 5 | 415 | 46 | |
| 61005 | Holders, on 200 Mbit/s, half of them dialling out | 60 | 9 | 5 | 406 | 44 | |
| 61006 | A restore and two empty catalogs, with any two nodes between | 110 | 47 | 19 | 685 | 63 | |
| 61007 | A power cut, a whole group, and four holders at once | 110 | 37 | 3 | 812 | 20 | |
| 61008 | As 61003, with the faulty build | 25 | 2 | 2 | 168 | 24 | One frame with holes |
| 61009 | Gateways | 50 | 9 | 0 | 207 | 15 | |
| 61010 | Any two nodes, on a real disk | 110 | 23 | 9 | 960 | 50 | |
| 61011 | None, at twice the load, with limits from 100 ms | 50 | 0 | 0 | 1,005 | 18 | |
| 61012 | Catalog members, and a catalog that stutters | 70 | 296 | 3 | 609 | 22 | |
| 61013 | Flipped caches, with the faulty build | 22 | 2 | 0 | 150 | 23 | |
| 61014 | Gateways | 60 | 9 | 4 | 433 | 48 | |
| 61015 | Flipped bits in saved blocks, with a quick scrub | 60 | 1 | 4 | 517 | 17 | |
| 61016 | A gateway's link to the catalog stalls four times | 40 | 0 | 0 | 359 | 34 | |
| 61017 | Drains and holders | 60 | 10 | 1 | 523 | 24 | |
| 61019 | Caches and holders, slowed 2 to 16 times, with 4 bits forced | 60 | 17 | 0 | 538 | 22 | |
| 61020 | Holders, slowed 6 to 30 times, at twice the load, with limits from 100 ms | 60 | 6 | 3 | 633 | 16 | One frame with holes |
| 61021 | Any two nodes, on 300 Mbit/s, half of the holders dialling out | 90 | 15 | 5 | 762 | 38 | One late refusal |

In 61004 the recorder waited for a sentence that `dlvr recover` no longer prints. So it took 47 s for a recovery, in which refusals are excused. Run 61006 does not have that flaw.

## Each promise

These are the promises of the brief, the contract and [the manual](../docs/promises.md), and the counts are of the runs above.

| promise | cases | broken |
|---|---|---|
| A final frame arrives within its limit plus 200 ms | 10,155 | 0 |
| A refusal arrives within 200 ms | 4,107 | **1** |
| The Python client ends on time, with or without a gateway's fault | 721 | 0 |
| A frame equals the reference, and lists every block that shows | 24,836 | 0 |
| … of the 18,972 that the separate ray caster drew: with fewer bits; with parts; with both, after caches were spoiled | 7,300; 4,179; 803 | 0 |
| … of refined datasets; of sealed ones; of large blocks that were loaded during the run | 4,692; 1,408; 452 | 0 |
| No holes without a fault: final frames; previews | 6,730; 9,061 | **2**; 0 |
| No holes with one or two holders lost or slowed: the same | 3,899; 4,753 | 0; 0 |
| Detail follows importance, unless an event says why | 24,853 | 0 |
| A `timeout`'s work was sent, had a chance and was not cut short; a `failure` was real | 322; 137 | 0; 0 |
| Frames never go backwards | 18,828 | 0 |
| Confirmed blocks are on three disks in three groups: at once; at the end | 3,098; 94,807 | 0; 0 |
| A saved block can be read; a read is exact | 117,564; 118,586 | 0; 0 |
| A sealed dataset takes no new block or timestep | 648 | 0 |
| A copy succeeds; a tree reads back | 128; 1,124 | 0; 0 |
| `margins_differ` comes just when two volumes have won blocks | 28 | 0 |
| Reductions equal NumPy's; boxes of voxels are exact | 2,517; 1,007 | 0; 0 |
| No answer shows a deleted dataset, over 784 deletions | 222,097 | 0 |
| A revoked token is refused | 25,890 | 0 |

Loaders were killed 108 times and paused 102 times. Holders passed blocks on in 285 loads.

**Not checked:** whether a refusal for time was needed, fair shares, narrow links to users, the viewer, loaders' file formats, hidden datasets that are kept, and the figures of speed and quality.
No loader was cut off other than by pausing it. A killed process keeps what it has not synced, so no run shows that a sync happened. The upgrade was checked apart.

## What broke

**Holes with no fault.** Both frames had surfaces and `every_ray`, with limits of 500 and 300 ms. Their manifests were true, and named timeouts.
The machine did not cause them, since it stalled for 24 ms at most. The faulty build did not cause the first, since nothing had been damaged yet.

Each sketch was forecast to end at about 200 ms, which is also the last moment for a refusal, and neither was found to be behind then. The first came in the load's first 20 ms.
Other users' frames then arrived, the holders' measured speed fell by 38%, and four of its seven pieces were still open at 604 ms. The second lacked one piece of eight at 426 ms.
With `every_ray`, a sketch has nothing cheaper to fall back on. `KnownIssues.ASketchThatSlowsDownAfterAdmissionLeavesHolesWithNoFault` shows this case, and it was not mended.
An earlier run on two cores also had a frame of 500 ms with holes. Its record was not examined, so that it had this cause is a guess.

**A late refusal.** A frame of a deleted dataset got its 404 after 388 ms. Two catalog members were paused, and the others had elected a new leader a second before. The machine did not stall.
The same request had just been refused as `no_time`, with a suggested limit of 10 s. That was on time, but its message blames the load, though the dataset did not exist.

**Flagged, but allowed by the manual.** A gateway that was cut off from the catalog refused 17 calls with `catalog_down`, `from_memory` or `outcome_unknown`, and a revocation through it took 9.4 s.
The contract has no 503 for the four of those that only read. Fourth copies, and those of racing uploads' losers, were still on disks at the end of five runs.
A timestep's histogram is refused with `margins_differ` too, as its frames are.

## The repeat on the final code

Seven more runs were made on `8443626c`, after the last fixes. They are not in the counts above. All have close views or large uploads, but for 62006, and all have holders that dial out.

| seed | faults | seconds | outages | disks | final frames | stall, ms | breaches |
|---|---|---|---|---|---|---|---|
| 62001 | Any two nodes, on a real disk | 100 | 16 | 5 | 825 | 26 | Two late refusals |
| 62002 | A restore and an empty catalog, with any two nodes between | 80 | 34 | 13 | 524 | 22 | |
| 62003 | Caches and holders, as in 61019 | 50 | 16 | 1 | 501 | 16 | |
| 62004 | Holders, on 300 Mbit/s, half of them dialling out | 60 | 14 | 5 | 454 | 17 | |
| 62005 | Gateways | 50 | 10 | 1 | 376 | 18 | |
| 62006 | Many nodes at once, with their disks intact | 60 | 22 | 0 | 563 | 14 | |
| 62007 | Any two nodes, over HTTPS, with pictures of up to 1024² | 70 | 16 | 5 | 538 | 24 | |

None of 3,781 final frames was late, and none of 9,307 frames was wrong or had a hole with under three holders out. Of those, 3,339 had fewer bits, 1,754 had parts, 1,952 were of refined datasets and 795 of sealed ones.
All 44,079 reads were exact. The disks had three copies of all 12,753 blocks that were listed straight after a load, and of all 34,589 at the end. There were 355 deletions, and 79 loaders were killed or paused.

Two of 1,086 refusals were late: a 404 after 1,438 ms, and a 409 after 651 ms. As in run 61021, each came just after a catalog member was paused or killed, and each was a second try with a suggested limit of 10 s.
The 409 met an election. The 404 did not: two members were out but the leader stayed, and what it waited for was not traced.
The machine did not stall. The Python client reported `Late` five times, each in time, and all while the catalog was being lost and recovered.

## The check of 0.5.0

A model that wrote none of the fixes checked 0.5.0 from outside.

**No run had a wrong pixel, a wrong number, a lost block or a late final frame.** Of 312 promises, **206 held, 10 broke and 96 were not checked**.
Nine broke here: by a few holes and late refusals, by refusals, delays and old lists at a gateway without its catalog, and in two smaller ways.
The tenth, K9, was a known loss that other tests showed, and that these runs did not provoke. [Sealing](sealing.md) has since closed it.

### Method

The promises are those of the brief, the contract and the manual of 0.4.0, numbered by section. Where the manual is laxer, the brief and the contract count.
A recorder, which is not kept in this repository, notes all that clients send and get, and a checker holds that record against the promises.

| | |
|---|---|
| cluster | 10 holders slowed 2 to 6 times, 3 gateways and 5 catalog members, for 60 s of load a run. Only the log level is not the default, except that `flips` shortens the scrub, the grace period and the orphans' age. |
| clients | POSTs, drags and crowds on one view, with limits of 300 ms to 2 s; reductions, reads, racing uploads, appends, derivations, deletions and revocations |
| faults | `holders`, `gateways`, `catalog` and `all` kill, pause, cut off, slow, wipe or roll back two nodes at a time. In `all`, three holders have no open port and two are part-time. `heavy` takes a group or many nodes at once. `operator` drains and retires, `owners` pauses and limits, `flips` flips bits, `restore` wipes or restores the catalog, and `links` stalls one gateway's link to it. |
| truth | A separate ray caster in double precision, on 96 pixels of each frame; NumPy; holders' logs and disks. Cuts, surfaces, second fields and transparency under load were judged by `dlvr verify`, which is not independent of the project. |
| probes | 51 direct probes of the API, loaders, clients and operators' commands, on small clusters. Figures were held against formulas. 768 random frames of odd datasets were checked in every pixel. |

| commit | runs, with their seeds | probes |
|---|---|---|
| `c32e5893` | `none` 51001, `links` 51002, 51012, 51013, `all` 51003, `restore` 51004, `heavy` 51005, `operator` 51006, `flips` 51007, `catalog` 51008, `holders` 51009, `gateways` 51010, `owners` 51011 | all |
| `a36ad31a` | `gateways` 52001, `links` 52002, 52005 | |
| `788e32e1` | `restore` 53001, `operator` 53002, `all` 53003, `links` 53004, 53007, 53010, `heavy` 53005, `catalog` 53008, `flips` 53009, `owners` 53011, `gateways` 53012; `none` 53006, with holders slowed 10 to 60 times and limits from 100 ms; `holders` 53013, with 20 slow holders and close views | all |
| `b3f35c09` | `restore` 54001, `operator` 54002, `all` 54003 | all |

### Each promise

*Held* means that the promise was exercised and no case broke it. Many promises have several clauses, and a probe tries the main ones, often once. A breach on any of the commits counts.

| section | held under load | held in a probe | broke | not checked |
|---|---|---|---|---|
| **The brief:** frames are on time, true to their manifests and in order; detail follows importance; blocks are saved three times | B1–5 | | | |
| **Time:** each request ends once and in time, or is refused at once; no holes without a fault; fair shares; the measured figures | T1, T2, T4, T7, T9 | | T3, T8 | T5, T6, T10, T11, T14–25 |
| **Pictures:** pixels equal the reference; manifests and events are true; automatic cameras and styles | P1, P2, P6–11, P13, P14, P23 | P3–5, P18, P19, P21, P22, P24, P25 | P20 | P12, P16, P17 |
| **Streams:** frames keep their order, previews come first, old work is cancelled | O1, O2, O4 | O3, O8 | | O5–7, O9 |
| **Saving:** three synced copies, one winner of a race, exact reads, repair and scrubbing | S1, S3–5, S8, S12–14, S21 | S2, S17, S18 | S7, S9, S10 | S6, S11, S15, S16, S19, S20, S22 |
| **The catalog:** it survives two members' loss, and is rebuilt from holders or a back-up | K1, K2, K4, K5, K8, K14, K16 | K3, K6, K10, K15, K17, K18, K20 | K9 | K11–13, K19, K21 |
| **Rights:** tokens, revocations that hold everywhere, keys between nodes | R3, R5, R6 | R1, R2, R4, R8, R10–12, R16, R18, R20 | R7 | R9, R13, R14, R17, R19 |
| **Loading:** each format loads exactly, and what is ambiguous or unfinished is refused | L1, L12 | L2–11, L13, L15–29 | | L14, L30, L31 |
| **Clients:** the command, Python and the viewer fail over and report truly | | C1–9, C17, C18, C20, C21 | | C10–15, C19, C22–29 |
| **The API:** forms of refusal, limits, and calls that arrive late | A1, A6, A14, A16 | A3–5, A7–10, A12, A15, A17–20 | A2 | A11 |
| **Operating:** starting, draining, retiring, keys, monitoring and formats | X9, X10 | X2–5, X7, X8, X11–15, X17, X21, X23–26, X28, X30 | | X1, X6, X18–20, X22, X27, X29 |
| **Fewer rays:** their grid, the enlargement, `every_ray` and `allow_smaller` | Y1, Y2, Y4, Y5 | Y6, Y7 | | Y3 |
| **Sharing:** equal requests are drawn once; idle holders borrow tiles | | H1, H2 | | H3–7 |
| **Figures:** cuts, lit surfaces, a second field's colours, transparency | | G1, G2, G4, G6–11 | | G3, G5, G12 |
| **Numbers:** values, boxes, statistics and histograms are exact, and omit no block in silence | N2, N5, N11, N12 | N1, N4, N6–10, N13, N14, N17 | | N3, N15, N16, N18 |
| **Projections** and oblique slices are exact | J1 | J2–4 | J5 | |
| **Fields:** datasets beside each other, expressions and `derive` | F8 | F1–3, F5–7, F9 | | F4 |
| **Lent machines:** part-time holders, and owners' pauses and limits | | M1, M4, M5, M7–11 | | M2, M3, M6 |
| **Dialling out:** holders with no open port work through relays | D1 | D3 | | D2, D4, D5 |
| **Upgrading** from 0.3.0 to 0.4.0 | | | | U1–9 |

### What broke

| promise | what happened |
|---|---|
| K9: after a restore or loss of the catalog, other bytes never replace a saved block | It held in these runs and probes, but none of them used `--accept-loss` or lost the gateways' disks. After either, it can break. |
| T3: a refusal comes within 200 ms | Eleven took up to 1.7 s, during or just after a fault of the catalog or a link to it. The four over 0.6 s were for requests with a limit of 10 s. Eleven more took up to 514 ms in run 54002, with no such fault. The recorder lagged by up to 156 ms there, and they were not traced. |
| T8: no holes without a fault | Two frames of surfaces with `every_ray` and limits of 300 and 500 ms, each in its load's first second. One had no block at all. |
| S10: a saved block is drawable with two nodes lost | One such frame had holes while a holder was down. Also, 87 requests got a 409, `margins_differ`. That is by design: in each case, racing uploads of two volumes had both won blocks. |
| A2: a 503 has only three causes. S7: a read gets one only with no live copy | A gateway without its catalog refuses with `from_memory` or `catalog_down`, after up to 8 s, and once did so for a saved block. A recovery refuses too, and so did an append while every holder restarted. The manual allows these, and the contract does not. |
| S9: every gateway lists what is saved | Such a gateway gives old lists. They carry `Dlvr-From-Memory`, as did all 37 old ones in a probe, and short lists in a recovery carry `Dlvr-Recovering`. The runs on `c32e5893` did not record headers, so three old lists there are unjudged, one of them just after a cut. |
| R7: a revocation takes about 4 s, and is `unsettled` only if half of the holders are away | Through such a gateway it takes up to 9 s. One was `unsettled`, and blamed a gateway and holders that were all up. 48 further tries did not repeat that. |
| P20: the automatic scale is log for a skewed field | Noise that spans 9 or 12 decades gets a linear scale, as in 0.4.0. The same values, sorted, get a log scale. Probably the summaries overestimate the upper quartile. |
| J5: a projection's first line has the `description` | It is in the first timestep's line, which follows the picture's parts. |

### Counts

The 32 runs had 1,260 outages and 80 harmed disks.

| check | cases | broken |
|---|---|---|
| Pixels equal the reference | 29,920 | 0 |
| The order of detail; the order of frames | 29,952; 23,159 | 0; 0 |
| A `timeout`'s work was sent; a `failure` was real | 1,072; 198 | 0; 0 |
| Reads are exact; reductions equal NumPy's | 136,733; 3,537 | 0; 0 |
| A series has every saved timestep | 1,520 | 0 |
| A revoked token is refused; a deleted dataset is gone | 37,292; 221,561 | 0; 0 |
| Saved blocks have three sound copies in three groups at the end | 102,277 | 0 |
| Final frames are on time | 12,341 | 0 |
| Refusals come within 200 ms | 5,488 | 22 |
| No holes without a holder's fault: final frames; previews | 9,361; 13,325 | 2; 0 |
| No holes with one or two holders lost or slowed: the same | 2,471; 3,590 | 1; 0 |

The checker also flags fourth copies (488), the copies of racing uploads' blocks that were never saved, and uploads that are refused without a catalog. The promises allow these, so they are not counted.

### What this cannot tell

- **Time.** The runs shared eight cores with each other and with the test suite. Those cores were 1% to 38% idle, and the recorder lagged by up to 168 ms. Nothing was forgiven for that, so a hole or a slightly late refusal may be the machine's.
  Whether a refusal was needed, fair shares, and all figures of speed and quality could not be judged. Two more runs were discarded, because the machine's disk filled up.
- **Scale and hardware.** There were no large fleets, narrow client links, true power cuts or read-only disks. K3 and K17 were tried by killing every process.
- **Left out.** The viewer, the package's installation, hostile holders, and limits on memory. The upgrade from 0.3.0 was not run, but a dataset and a token of 0.4.0 survived one to 0.5.0.

### Earlier checks

These used a list of 236 promises, and 12 holders that were slowed 3 to 60 times, so their rates of holes do not compare with those above. None had a wrong pixel, a wrong number or a lost block.

| commits | runs | held, broke, not checked | breaches |
|---|---|---|---|
| `2ee9cbb9` to `a363e0f6` | 24, with 10 seeds | 114 touched, 122 not | Of 27,762 frames, 69 had holes, 10 of them with no fault. 129 shared timeouts ended up to 90 ms early, and 64 `failure` events blamed healthy holders for a `colour_by` field that lay apart. Five 409s took up to 1.3 s. Slow holders were missing from `…/holders`, one list was old, and three revocations took 4.5 s. |
| `49f342a9` | 8, seed 7731 | 98, 15, 123 | 52 frames had holes, 12 of them with no fault and 19 for such a field, which also caused 155 `failure` events. Beside a derivation, a read and a repair outlasted 60 s. A 409 took 2.3 s. |
| `078603f1` | seed 8842 | 105, 8, 123 | 15 frames had holes, 3 of them with no fault. Slow holders were missing from `…/holders`, and logged no order for three timeouts. Two refusals were late. In a recovery, two uploads got a 409, and an awaited holder went unnamed. |

The first check led to two fixes:

- **A wiped holder went unnoticed** for 73 s, since it could not join a round of audits until the slowest of its last had finished. Now a holder that connects leaves its round (`3953c227`).
- **Deriving collapsed on slow holders,** as substitutes fetched their inputs from holders that were already busy (`ebf75a94`). For 36 blocks it took 46 s on an idle fleet, and beside three users it was refused after 51 s.
  Substitutes after 30 s, not 3, gave 22 and 29 s. Asking a further source after 3 s, not 0.5, then gave 14 and 23 s.

Sharing of frames was expected to break first, as the least tested part, but the faults were in repair and deriving. That checker was itself wrong several times: it used an old rule for timeouts, for example, and took a holder to be back before it listened.
