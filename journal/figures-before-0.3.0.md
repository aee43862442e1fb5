# Figures of the builds before 0.3.0

The released code's are in [the manual](../docs/benchmarks.md). These show how the fixes cost quality along the way.

An outside checker sent the requests for 60 s, injected the faults and compared 400 to 500 pixels of each final frame with its own renderer.
Holders are slowed, on links of 100 Mbit/s with a round trip of 40 ms, and the limit is 2 s. A cell has one value for each seed. None of these runs broke a promise.

| workload | commit | headline, dB | median, dB | first picture, ms (p95) |
|---|---|---|---|---|
| 48 holders, 3 × 1024³ in blocks of 128, disks of 20 MB/s, caches of 20 MB, 256² pixels | `f8566c0` | 32.7 | 43.4 | 129 |
| 600 holders, 2 × 1024³ in blocks of 32, warm, 10 frames a second of 1024², stragglers and churn | `f8566c0` | 36.9, 41.8 | 45.8, 48 | 528, 353 |
| those holders, with close views of favourite features | `f8566c0` | 34.9, 42.3 | 48, 48 | 392, 352 |

These are from 32 Zen 5 cores. Rows two and three each ran on one loaded cluster that was restarted between runs.
With six of the cores taken by other work, rows two and three gave 29 to 33 dB at `7a3b5d9`.

The second row's workload has also run on a later scheduler, in which every frame has a floor. Each row is one fresh seed on 32 cores with AVX-512, with 100 pixels of each frame compared.
Neither run broke a promise, and no settled frame had a hole.

| frames a second | refused | headline, dB | median, dB | first picture, ms (p95) |
|---|---|---|---|---|
| 10 | none | 35.4 | 44.9 | 640 |
| 40 | 11% | 0 | 19.4 | 1,265 |

On 32 slower cores without AVX-512, 0.2.0 and `dda6db0` ran that workload in turn on the same fresh seeds, with 100 pixels of each frame compared. None of these runs broke a promise.
Three seeds were planned, and time ran out. On the third, other work took the machine's cores, and 0.2.0 had 31 and 3 violations.

| frames a second | release | refused | headline, dB | median, dB | first picture, ms (p95) | loading, s |
|---|---|---|---|---|---|---|
| 10 | 0.2.0 | none | 25.7, 29.6 | 40.3, 41.8 | 1,757, 1,732 | 94, 62 |
| 10 | 0.3.0 | none | 15.3, 14.7 | 31.8, 31.3 | 845, 944 | 202, 432 (beside other work) |
| 40 | 0.2.0 | 1.5%, 1.5% | 7.9, 8.3 | 17.7, 18.4 | 1,712, 1,714 | |
| 40 | 0.3.0, one seed | 23% | 0 | 14.9 | 1,444 | |

In those runs of 0.3.0 [a fault in `--slowdown`](bugs/slowed-holders-seem-fast.md) could put most blocks on a few holders. `aeb3bd2` has no such fault, and ran alone on
such cores, with one fresh seed a row and 60 pixels of each frame compared. None of these runs had a violation.

| workload | refused | headline, dB | median, dB | first picture, ms (p95) | loading, s |
|---|---|---|---|---|---|
| 10 frames a second | none | 17.0 | 33.9 | 779 | 96 |
| 40 frames a second | 16% | 0 | 15.6 | 1,406 | |
| 10, with gateways on 100 Mbit/s | 2.3% | 7.0 | 23.8 | 1,390 | 69 |
| 10, close views of favourite features | none | 14.8 | 41.7 | 700 | 77 |
