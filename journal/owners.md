# How does a holder give way to its machine's owner?

All figures are single runs on four cores of a busy virtual machine.

## The problem

A holder drew at the priority of any program. Started under `nice -n 19` it left its owner the cores, but frames then had a median of 12 dB, where they had 37 with that
holder switched off. A thread that wakes up is granted a few milliseconds even on a taken core. The probe fitted into those, so the holder claimed its full speed,
took tasks and sat on them. And the threads that could have noticed were the ones that did not run.

## Yielding

| option | verdict |
|---|---|
| Give up threads when cores are crowded, as 0.3.0 did | Gone. The last thread still takes half a core, and holders that share a machine [leave cores idle](idle-clusters.md). |
| The whole process at the least priority | Only between sessions and slices, where Linux knows no other way. Heartbeats and uploads then wait too. |
| Drawing threads in `SCHED_IDLE`, and the loop as it was (1071035) | Chosen. The owner's job of two threads gets 98% of its two cores. |

A thread's priority counts only inside its session or control group. So the package puts the holder in a top slice of the least weight, and a holder that leads its session lowers that
session. It does not if all its gateways are on loopback: such a cluster is the owner's own work. The slice has not been run under systemd.

On one machine the same policy helps the loops. With 75 slowed holders and a gateway on four cores, and the policies changed from outside every 3 s, this was the mean wait for a core after waking:

| policy | the gateway's loop, µs | holders' loops, µs |
|---|---|---|
| as it was | 115 | 1,739 |
| drawing in `SCHED_BATCH` | 94 | 1,279 |
| drawing in `SCHED_IDLE` | 110 | 863 |
| slices of 0.1 ms for the gateway | 67 | 1,270 |
| `SCHED_IDLE`, and such slices for the gateway and the holders' loops (chosen) | 54 | 571 |

## Telling the truth when starved

| option | verdict |
|---|---|
| Read the machine's idle time | Not built. A machine with no idle time may still grant a fair share, as between sessions. |
| Call any small share starvation | Not built. Forty holders on two cores have 5% each, steadily, and can be planned with. |
| Probe without pause while starved | Not built. On a crowded machine the probes would keep each other starved. |
| A watcher of normal priority times the gaps in drawing | Chosen, but not enough. Beside a job that is itself niced, gaps were 80 to 120 ms, about the threshold, and the holder still claimed all its speed with 3% of a core. |
| Also an idle probe of 7 ms, longer than a slice | Chosen. That holder then reported 3.4%. It costs an idle holder 0.2% of a core. |

At first a starved holder reported its wait with its old speed. Gateways weigh backlogs by speed, so one such holder of three lowered the levels of a frame that had a minute to spare. It now reports both at once.

A thread that loses its core while it holds a lock stops the loop too. That is likeliest just as it wakes the loop, so it does that outside all locks, through an `eventfd`.

### Against a holder that is off

Six holders on cores of their own. One has two cores, and the others a third each. Its owner takes both, or it is killed, under 3 frames a second of 1024². The owner got 100%.

| run | starved: median, dB | its worst frames | off: median | its worst frames |
|---|---|---|---|---|
| 14 s | 48 | 17 (mean of two) | | |
| 14 s, niced | 48 | 27 (mean of two) | 48 | 48 |
| 24 s, no recent frames kept | 48, and a mean of 47.6 | one of 24, and no other under 44 | 48, and a mean of 47.9 | none under 44 |

In the last run, the poor frame was sent within a second of the owner's start. So a starved holder is as good as one that is off, but for that moment: a killed one closes its connections, and a starved one has to be noticed.
With a hundred other threads waiting for the same cores, one run had a median of 23.5 dB and the next 48.

## Limits and pauses

A holder has to survive a crash anyway. So it follows any change by starting again, and while it may not work it waits before it opens anything. A paused state inside the
running holder would have needed a rule in every service and in the gateways, and would have kept the memory. The price is a cold cache after each change.

With limits of 500MB, 1GB and 1.5GB, three holders peaked at 273, 185 and 870 MB over twelve frames at full detail of 512³ in blocks of 128³. One task of that volume can take 560 MB, so
sizing the cache alone would not have done.
