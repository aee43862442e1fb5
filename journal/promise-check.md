# Checking every promise under faults

Do the promises hold with default settings, while nodes of every role fail under load? A model that wrote none of the fixes checked 0.5.0 from outside.

**No run had a wrong pixel, a wrong number, a lost block or a late final frame.** Of 312 promises, **206 held, 10 broke and 96 were not checked**.
Nine broke here: by a few holes and late refusals, by refusals, delays and old lists at a gateway without its catalog, and in two smaller ways.
The tenth, K9, is a [known loss](../README.md#known-issues) that other tests show, and that these runs did not provoke.

## Method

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

## Each promise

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

## What broke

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

## Counts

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

## What this cannot tell

- **Time.** The runs shared eight cores with each other and with the test suite. Those cores were 1% to 38% idle, and the recorder lagged by up to 168 ms. Nothing was forgiven for that, so a hole or a slightly late refusal may be the machine's.
  Whether a refusal was needed, fair shares, and all figures of speed and quality could not be judged. Two more runs were discarded, because the machine's disk filled up.
- **Scale and hardware.** There were no large fleets, narrow client links, true power cuts or read-only disks. K3 and K17 were tried by killing every process.
- **Left out.** The viewer, the package's installation, hostile holders, and limits on memory. The upgrade from 0.3.0 was not run, but a dataset and a token of 0.4.0 survived one to 0.5.0.

## Earlier checks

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
