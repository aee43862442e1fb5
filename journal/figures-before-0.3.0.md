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

## Clients and loaders

These stood in the manual of 0.3.0. Unless a commit is named, it was not recorded.

The viewer adds 34 to 48 ms to a frame, from a click to the request and from the last byte to the paint. With **Detail
levels** on and 14,000 visible blocks it adds 76 ms (`bench/clients/added_time.py`, in headless Chromium with no GPU, on a
busy 32-core machine).
`dlvr render` took 24 ms longer than a bare POST, or 40 to 49 ms with 14,000 visible blocks.

### What Python adds to a frame

Medians of 30 frames of 1024×1024 pixels and a 256³ volume, on a busy 32-core virtual machine, from
`PYTHONPATH=python /usr/bin/python3 bench/clients/python_costs.py frames --shape 256,256,256`. A bare POST took 54 ms.

| client | adds |
|---|---|
| `client.render(...)` | 5 ms |
| … and decoding `frame.image` | 37 ms |
| `stream.render(...)`, to the final frame | 16 ms |

### Numbers and figures

Milliseconds for a volume of 64³ / one of 640³ in blocks of 128³, on six holders on loopback of a busy 32-core virtual machine. They are medians of
three, from `bench/clients/reading_costs.py --seed 1247`, and the same with `--side 640 --block 128`, at `f77eedb`.

| what | HTTP | Python | command line |
|---|---|---|---|
| a value | 12 / 9 | 17 / 16 | 29 / 32 |
| a box of 64³ / 256³ | 11 / 288 | 28 / 165 | 46 / 289 |
| a whole slice | 7 / 34 | 19 / 50 | 42 / 64 |
| its figure, as a PNG | | 433 / 700 | 1,397 / 1,581 |
| appending 64³ / 256³ | | 159 / 815 | 206 / 571 |
| a frame's figure, as a PDF (256² / 1024²) | | 273 / 468 | |
| 24 such frames into an `.mp4` | | 432 / 1,039 | |
| … with labels | | 690 / 2,521 | |

Like blocks, boxes give way to frames, so they are slower on a gateway that is drawing.

### Loading

All are from one 32-core virtual machine that ran the cluster too, and was busy with other work.

A load is bound by its busiest holder's link. Two timesteps of the synthetic supernova at 512³, on 48 holders slowed 1 to 10 times on 100 Mbit/s,
were saved in 7.1 s and had their coarse copies by 11.3 s, where that link needs 5.8 s. This is one run of
`bench/placement/loading.py FILE... -- --set holder.cache_mb=2`.

A 384³ file (226 MB) in blocks of
32, three runs each, from `PYTHONPATH=python /usr/bin/python3 bench/clients/python_costs.py upload [-- OPTIONS OF dlvr up]`:

| cluster | `dlvr ingest` | Python | Python's share, by medians |
|---|---|---|---|
| 24 holders slowed 1 to 10 times on 100 Mbit/s, 2 gateways on 1 Gbit/s, 40 ms | 6.0–8.5 s | 7.8–8.8 s | 88% |
| 6 holders and 2 gateways, nothing slowed or capped | 1.2–1.3 s | 3.0–3.3 s | 40% |

A file that `dlvr ingest` reads through Python adds 0.3 s to the command, and each further one about 20 ms.
Where links are fast, Python is bound by its gateways, each of which passes on 40 to 70 MB of volume a second.

Memory rises with the file only until the bound is reached. With `--memory-mb 128`, `dlvr ingest` peaked at 82 MB for a
59 MB file and at 135–148 MB for one ten times as large. Python peaked at 136 MB and 218 MB for the same sizes, and at
about 210 MB for the file above.

`dlvr synth --shape 8192 --threads 1` makes and sends a 64 MB block in about 1.6 s of CPU time, within 360 MB.
