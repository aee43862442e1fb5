# The figures of 0.2.0

Qualities are PSNR against the all-level-0 picture, capped at 48 dB. The *headline* is the mean of the worst 5% of settled
requests, where a refused or late one is 0 dB. Other figures stand with their parts: [the ray caster](figures-of-the-parts.md#the-ray-caster),
[the score](figures-of-the-parts.md#the-score), [partial images](figures-of-the-parts.md#partial-images), [repair and the catalog](figures-of-the-parts.md#repair-and-the-catalog), and
[real networks and the full size](../docs/separate-machines.md).

## Measured

Real processes on one virtual machine (32 AMD EPYC Zen 5 cores). An outside checker sent the
requests, injected the faults, and compared 3,000 pixels of every frame with its own renderer. Frames are 1024² with a limit
of 2 s. Holders have 100 Mbit/s, gateways 1 Gbit/s, and the round trip is 40 ms.

| workload | holders, slowed | volume, block | settled frames a second | faults |
|---|---|---|---|---|
| `collaboratory` | 600, 12–120× | 2 × 1024³, 32 | 10, from 40 users | 30 moving stragglers, churn |
| `desk` | 60, 2–20× | 2 × 512³, 32 | 4 | 3 stragglers |
| `chaos` | as `desk` | as `desk`, with uploads | 4 | every kind, on every role |
| `fullsize` | 24, 1–10× | 1024³, 256 | 2, mostly zooms | none |

Each row is one run of commit `2c909fb`, with its data on a file system in memory. None had a violation or refused a request. `desk` and `chaos`
ran three at a time, and the others alone.

| run | headline | median | excused blocks | first picture p50 / p95, ms | drag gap p95, ms |
|---|---|---|---|---|---|
| `collaboratory` 1 | 42.3 | 48 | 0.01% | 282 / 476 | 362 |
| `collaboratory` 2 | 43.6 | 48 | 0.01% | 283 / 517 | 370 |
| `collaboratory` 3 | 38.4 | 48 | 0.04% | 302 / 524 | 379 |
| `collaboratory` 1, gateways on 100 Mbit/s | 15.9 | 27.5 | 0.13% | 1008 / 1658 | 1355 |
| `desk` 1 | 48 | 48 | 0 | 100 / 214 | 155 |
| `chaos` 1 | 48 | 48 | 0 | 95 / 422 | 252 |
| `chaos` 2 | 48 | 48 | 0 | 115 / 395 | 206 |
| `chaos` 3 | 48 | 48 | 0 | 114 / 420 | 254 |
| `chaos` 4 | 47.6 | 48 | 0 | 110 / 743 | 282 |
| `chaos` 5 | 48 | 48 | 0 | 108 / 415 | 168 |
| `fullsize` 1 | 29.2 | 48 | 0.47% | 142 / 253 | 185 |

The headline of `fullsize` rests on three frames. A second run, with 500 pixels checked, had no excused block and gave 48.

Everything at level 3 would give `collaboratory` a headline of 12.7 and a median of 17.0, and everything at level 1 would
give 21.1 and 26.8. [The first version](../journal/first-version.md) had headlines of 30.8, 33.7 and 33.1 on such a machine, while it had other work, and
a first picture after 1.8 s at the 95th percentile.

[`dlvr bench`](../docs/internals/benchmarking.md#dlvr-bench) runs the same kind of load with its own traffic:

```sh
dlvr up --dir big --holders 600 --gateways 6 --groups 6 --slowdown 12:120 --link-mbit 100 --gateway-mbit 1000 --rtt-ms 40 --faults
dlvr synth --dir big --dataset nova --shape 1024 --block 32 --timesteps 2
dlvr bench --dir big --dataset nova --synth nova --stragglers 30 --churn
```

### Other loads and policies

Single whole runs of `collaboratory` 1, with 400 pixels checked. None had a violation.

| commit | run | refused | headline | median | first picture p95, ms |
|---|---|---|---|---|---|
| `2c909fb` | no stragglers or churn | 0 | 39.9 | 48 | 497 |
| `b0b8ec2` | the usual load, 15 s after the whole cluster restarted | 0 | 35.7 | 47.7 | 590 |
| `b0b8ec2` | 50 frames a second | 0.4% | 11.4 | 18.9 | 1676 |

Stragglers cost less than the spread between runs. Other policies are [simulated](#simulated): hedging buys an earlier first picture, and little quality.

### On a slower machine

**These figures do not carry over to every machine.** Slowed holders get a share of a core, so the fleet is only as fast as
the machine's cores. These are whole runs of `collaboratory` on 32 virtual cores without AVX-512, with 800 pixels checked. The two
commits ran in turn on one machine.

| commit | headline, seeds 1 to 3 | median | first picture p95, ms | drag gap p95, ms |
|---|---|---|---|---|
| `c710efb` | 29.7, 31.6, 31.9 | 37.9, 39.5, 39.7 | 1776, 1732, 1742 | 1061, 698, 639 |
| the first version | 16.9, 17.8, 20.4 | 30.0, 31.5, 30.8 | 1984, 1941, 1888 | 1625, 1191, 1237 |

None had a violation or a refusal.

## Where a frame's 2 s go

| part | ms |
|---|---|
| ranking and planning | 5–20 |
| the round trip | 40 |
| queueing and drawing the floor, until the preview | about 220 |
| the finer pass, until its last piece is back | about 1,000 more, nearly all of it on the few holders of the nearest blocks |
| blending and encoding | 5–40 |
| sending 0.5–2 MB | about 10 |
| unused, and kept for backups | the rest |

What limits the headline is that only three holders can draw a block beside the camera at level 0, and one of them may be a straggler.
After that come bursts of close views, above all on cold caches.

## Simulated

`dlvr simulate --seconds 30 --runs 3`, commit `2c909fb`. Figures are means over the seeds. Qualities are the score's
expectations, and the headline runs about 5 dB above measured ones. Every request was served, and no promise was broken, here or
in `--random 1000`.

| options | headline | median | first picture p95, ms | hedged work |
|---|---|---|---|---|
| none | 47.0 | 48 | 350 | 1.5% |
| `--calm` | 47.2 | 48 | 311 | 1.3% |
| `--flood 20` | 47.1 | 48 | 360 | 1.6% |
| `--policy no-hedging` | 46.6 | 48 | 1057 | 0 |
| `--policy resend-all` | 46.8 | 48 | 350 | 20% |
| `--policy level:1`, `level:2`, `level:3` | 16.6, 12.9, 10.7 | 24.2, 18.6, 15.3 | 1869, 1672, 1220 | 0 |
| `--rate 40 --users 160 --seconds 15` | 13.2 | 30.9 | 1737 | 2.1% |
| `--holders 150 --gateways 2 --rate 2.5 --users 10 --seconds 60` | 39.3 | 48 | 406 | 0.9% |
| `--holders 3000 --gateways 30 --rate 50 --users 200 --seconds 10`, one seed | 45.9 | 48 | 378 | 1.6% |

A smaller fleet does worse at the same load for each holder, because one frame can use less of it within its limit.
