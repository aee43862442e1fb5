# What the users' manual leaves out

## The problem

The users' pages had grown to 16,700 words, because each fixed bug had added its sentence. `loading.md` spent half of its 3,300 words on which odd files are refused.
The README had 22 known issues, and `promises.md` had 20 that were mostly the same ones in the scheduler's own words. Most examples named a cluster and datasets that a reader did not have.

## Options

| option | outcome |
|---|---|
| Shorten every sentence | Not tried again. That is how the pages had become hard to read. |
| A tutorial in front of the reference | Not built. It adds words, and says everything twice. |
| **Leave out what the product says at the moment that it matters** | Chosen. A refusal names its cure, `--help` lists options, and the OpenAPI description lists calls. |

What nothing would tell a user stays: defaults, silent conversions such as flipped axes, checks that cannot be made, and the exact definitions of pictures and formats.
The loaders' [cases](refusing-what-is-ambiguous.md#where-the-line-was-drawn) and the [earlier figures of clients](figures-before-0.3.0.md#clients-and-loaders) are in the journal.
Examples use the demo's cluster, so that they can be pasted.

## Known issues

They are grouped by cause, since a user cannot tell twenty ways of being refused apart, and the cure is the same for most.
The guess was that many had gone with the frame path of 0.3.0. It was wrong: the tests that expect them to fail had been carried over to the new path.
The 13 such cluster tests that were run again all still failed, so no issue was dropped. A few issues have no test, and were kept unchecked.

## The tests that hold the promises

`test_…` names are in `tests/cluster`, and run on real processes. *Under faults* stands for `test_promises.py`, which records streams and
POSTs while holders are killed, paused, cut off and slowed, and judges every answer against the holders' own logs.

| promise | tests |
|---|---|
| Every request ends once, and in time | Under faults; `scheduler_test.cpp`; `delivery_test.cpp`; `simulation_test.cpp`; `test_failover.py` |
| A refusal is needed, and an admitted frame is whole | `ASketchThatNeedsMostOfItsTimeIsNotRefused`; `ASketchThatTurnsOutFarCostlierThanItsEstimateIsRefusedInTime` |
| The picture equals the reference | Under faults; `test_cases.py`; `caster_test.cpp` |
| The order rule, with true events | Under faults; `frame_work_test.cpp`; `NoWorkIsPlannedWithoutHope`; `ranking_test.cpp` |
| Frames never go backwards, and a drag gets pictures | Under faults; `test_an_old_frame_never_replaces_a_new_one`; `ADragSeesPicturesInOrderAndOnlyItsLastViewIsRefined` |
| Blocks stay readable while part-time holders are away, and a holder needs no open port | `test_part_time.py`; `days_test.cpp`; `test_dialling_out.py` |
| Cuts, surfaces and second fields equal the reference | `test_cuts_and_surfaces.py`; `test_two_fields.py`; `figures_test.cpp` |
| Fields stay together, and derived ones are right | `test_beside.py`; `test_derived.py` |
| Reductions are exact and whole | `test_reductions*.py`; `block_reducer_test.cpp` |

```sh
export PYTHONPATH=tests/cluster
bench/audit.py 7                # seed 7: limits from 100 ms, sides from 1 to 4096, odd views, outages, overload (8 minutes)
bench/audit_recalls.py 7        # deletions and revocations while nodes of every role stall (90 s)
bench/soak.py /tmp/soak 30      # memory, descriptors and queues over 30 minutes
```
