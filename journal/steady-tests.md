# What could make a sound build fail its tests

The cluster tests time real processes, side by side, on machines of any speed. `scripts/test` gives each worker four cores. To find what would
fail first, the tests were run with far less, and with AVX-512 switched off through Highway's `DisableTargets`.

| commit | tests | cores | workers | failed |
|---|---|---|---|---|
| `51f9a86` | all 262 | 8 | 8 | 0 |
| `51f9a86` | 126 that use frames | 2 | 2 | 0 |
| `af418a6` | all 271, beside a build | 8 | 8 | 0 |
| `23bece2` | all 271 | 28 | 8 | 0 |
| `23bece2` | 61 of time, failover and the clients, twice | 2 | 3 | 0 |
| `032702d` | all 272, beside clang-tidy | 4 | 6 | 0 |

So a slower processor alone is no likely cause. The faults below were found by reading, and none was seen to fail a run.

| fault | why it is rare | fix |
|---|---|---|
| Clients kept 15 ms of the grace for reporting `late`, and a test holds them to it. | It needs busy cores. [clients.md](clients.md) has the figures. | They keep 50 ms. |
| `dlvr up` takes any block of ports that is silent, and some tests stop a whole cluster. | It picks one of 704 blocks: about 1% of runs, by estimate. | The fixture holds its clusters' blocks. |
| The harness killed a node by its id long after `dlvr down`. | Ids must have come round, which they do after 32,768 threads. | It also compares the start time. |
| A node's abort or data race failed no test, since other nodes cover for it. | It hides faults, and causes none. | The fixture reads the logs. |

These did fail, with three workers to a core.

| test | cause | fix |
|---|---|---|
| A download in the viewer | Chromium reserves the name with an empty file. | `Browser.download` waits for its content. |
| A part-time holder's grace period | The director missed a return that fell between two of its turns, and kept the earlier absence's date: 2 of 8 runs. | The program goes by the roster's date. |
| A denial from memory | The test's proxy made the member seem too far away to be called silent: 7 of 8 runs. | It uses no proxy. |

## Sanitizers

| build | commit | cluster tests | cores, workers | reports | failed |
|---|---|---|---|---|---|
| address and undefined behaviour | `af418a6` | all 241 | 8, 6 | 0 | 0 |
| thread | `51f9a86` | all 232 | 8, 4 | 0 | 4 |
| thread | `23bece2` | 54 | 2, 2 | 0 | 6 |

The four are the failover tests that post a frame. It is the second gateway's first, so that gateway allows 40 ms for composing its megapixel.
Under the sanitizer that takes 210 to 290 ms, against 15 on one core with AVX2. Streams pass, as their previews correct the estimate first.
Timing one picture when a gateway starts would remove the assumption, and has not been done.

The six had late answers, mostly refusals, or early `timeout`s. Two instrumented clusters shared two cores, so the gateways were probably starved. [Later runs](bugs/black-frame-under-sanitizers.md) measured that.
