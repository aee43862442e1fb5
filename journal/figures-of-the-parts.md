# Figures of the parts

These were measured as each part was built, on builds up to `2ee9cbb9`, and have not been repeated since. [The manual](../docs/benchmarks.md) has the current figures.

## The ray caster

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine. It was idle for the cluster and the threads, and busy with other work for
the rest. Single runs there vary by up to a factor of two, so the two sides of a ratio are always timed in turn.

### Against OSPRay 3.2

```sh
bench/kernel/compare_with_ospray.py cores --runs 3     # installs OSPRay with micromamba
```

Both draw the same 256³ block (64 MB) at 512², with steps of one voxel. OSPRay has only linear transfer functions, so both
get the logarithm of the volume. It takes point samples, so the pictures agree to 30–43 dB in fog and 16–22 dB on thin
shells. OSPRay keeps AVX-512 in the AVX2 row. Each entry is OSPRay's median time over dlvr's, with the worst of three pairs in brackets.

| one core | overview, fog | overview, shells | zoom, fog | zoom, shells |
|---|---|---|---|---|
| supernova | 11.7 (10.8) | 14.4 (14.0) | 15.0 (13.4) | 19.7 (18.6) |
| supernova, AVX2 alone | 5.2 (5.2) | 7.5 (6.5) | 9.8 (8.2) | 15.4 (14.7) |
| cosmic web, not used for tuning | 8.2 (7.8) | 10.4 (9.3) | 15.1 (14.6) | 25.0 (21.2) |

```sh
bench/kernel/compare_with_ospray.py cluster --runs 3
```

This sets an idle cluster against one OSPRay process, in turn, both warm and on the same cores. They draw the same voxels in eight views, at 1024² and full detail.
The cluster's time runs from the request to the PNG, and 100 pixels of each frame are checked against the plain renderer. The default is twelve holders and 1024³ voxels.

On four cores, with `--side 256 --block 64 --holders 3 --runs 1`, the cluster is 9.0 times as fast (the geometric mean; 6.7 to 11.6). The pictures agree to 30–42 dB in fog, and
to 15–25 dB on thin shells and opaque layers.

### On sixteen threads

```sh
scripts/build threads_bench && build/bin/threads_bench    # --volume web
```

How many times as fast as one thread sixteen draw a 256³ block at 1024². Brackets have the worst run. After the slash comes
the gain of sixteen threads that each draw a frame of their own, and share only the voxels.

| | overview, fog | overview, shells | zoom, fog | zoom, shells |
|---|---|---|---|---|
| supernova | 11.7 (9.7) / 7.8 | 7.8 (7.2) / 6.6 | 11.1 (10.1) / 9.3 | 9.3 (8.6) / 9.3 |
| cosmic web | 15.5 (13.6) / 12.9 | 13.3 (12.2) / 12.1 | 10.5 (9.5) / 9.2 | 7.9 (7.0) / 7.4 |
| supernova, on a Zen 3 | 12.1 (10.2) / 10.3 | 11.6 (9.9) / 9.9 | 11.1 (9.6) / 10.2 | 10.1 (8.9) / 9.6 |

Sharing a frame costs nothing that shows, but these virtual cores do not add up to sixteen. Real cores have not been measured.

### In the shape that holders work in

```sh
scripts/build kernel_bench && build/bin/kernel_bench --every 1   # 4 minutes, 6 GB
build/bin/kernel_bench --levels 0 --views inside --near 110
```

CPU time for a whole 1024² frame of the 1024³ supernova in blocks of 32, drawn scene by scene from cold memory, with
nothing left out for being hidden. The last row is only the cubes within 110 voxels of the camera.

| ms: fog / layers / shells / opaque | overview | zoom | inside | clip |
|---|---|---|---|---|
| level 0 | 2447 / 428 / 320 / 141 | 1563 / 674 / 446 / 255 | 1264 / 564 / 371 / 211 | 243 / 198 / 137 / 87 |
| level 1 | 962 / 195 / 151 / 67 | 736 / 330 / 220 / 130 | 604 / 283 / 185 / 106 | 111 / 95 / 63 / 41 |
| level 2 | 431 / 124 / 97 / 43 | 350 / 187 / 129 / 78 | 263 / 150 / 103 / 65 | 53 / 49 / 33 / 24 |
| level 3 | 199 / 84 / 66 / 31 | 180 / 129 / 92 / 57 | 136 / 98 / 67 / 49 | 32 / 32 / 22 / 18 |
| level 0, close cubes | | | 112 / 111 / 68 / 54 | |

Each coarser level saves less than the one before, since there are as many rays, and steps are cut at every block face.

### Effort

`draw` returns effort, a weighted count of rays, crossings, samples and shaded pieces (`common/volume/effort.h`). The scheduler relies on
its being proportional to CPU time. In the run above a unit took 1.1 ns at the median, and 56 of the 64 cases were within 25% of that.
The rest took 0.8 to 1.7 ns. The weights lie between those of AVX-512 and AVX2, which gains more from close rays.

A 256-point colour map takes twice as long as a 5-point one at level 0, and 3.6 to 5.4 times at level 3.

### Cuts, second fields and surfaces

```sh
build/bin/kernel_bench --side 512 --every 3 --transfers layers --figures plain octant plane hollow surface glass   # or --colour-by
```

| figure | how | CPU time, against a plain volume |
|---|---|---|
| cut | `cut_rays` narrows each ray. If a box splits any in two, the stripe's boxes are drawn a second time. | 1 to 1.4 at level 0, and up to 2.2 at level 3 |
| second field | `colouring-inl.h` samples it in tinted steps. A block where it has no data takes doubles. | 2 to 3.3 |
| surfaces | `surface_marcher.cpp` goes ray by ray in doubles, and samples only the cells that a surface crosses. | 4 to 11 for an opaque one, and 10 to 47 for three of glass |

## The score

```sh
scripts/build score_bench
build/bin/score_bench --seed 7 --image 512 --views 48    # about 6 minutes of CPU time, and 7 GB
```

The benchmark picks random cameras of four kinds (overview, zoom, inside, clip), with four set transfer functions
(layers, opaque, shells, fog) and random ones. For each view it draws the cheapest plan that the score expects to reach
`--psnr` (40 dB). It also draws each block alone at each level, to find the order by true error.

| column | meaning |
|---|---|
| expected, drawn | the plan's foreground PSNR in dB, capped at 48 |
| truth | the same for the true order, at the same effort |
| spent, least | the plan's effort, from 0 (all at level 3) to 1 (all at level 0), and what the true order needs for the same error |
| work 0, work 3, pixels | predicted over true sums of effort at levels 0 and 3, and of tinted pixels |
| cold, warm | milliseconds to rank with a new and with a kept transfer function |

The *miss* is expected less drawn, in dB, so a positive miss is a frame worse than predicted. Each cell has its mean and
its largest, over 8 views (16 for random). No constant was fitted on this seed.

| `--volume`, `--side`, `--block` | layers | opaque | shells | fog | random | work 0 | work 3 |
|---|---|---|---|---|---|---|---|
| nova, 1024, 32 | −0.4, +0.6 | −0.8, +2.1 | +0.2, +0.8 | −0.1, +1.0 | −0.2, +1.2 | 0.83 to 1.29 | 0.66 to 1.45 |
| web, 512, 32 | −2.2, −1.7 | −3.5, +2.4 | +1.5, +5.5 | −1.2, −0.5 | −0.3, +1.5 | 0.93 to 1.16 | 0.87 to 1.85 |
| jet, 512, 32 | −1.6, 0.0 | −1.7, +2.2 | +1.7, +3.2 | −0.6, +0.8 | −0.3, +1.3 | 0.91 to 1.18 | 0.78 to 2.46 |
| nova, 1024, 256 | −5.2, −2.3 | −1.6, +2.2 | −0.9, +6.2 | −0.6, +6.0 | −0.7, +3.0 | 0.54 to 1.21 | 0.76 to 1.81 |

The order's mean *shortfall* (truth less drawn), and in brackets spent less least:

| | layers | opaque | shells | fog | random |
|---|---|---|---|---|---|
| nova, 1024, 32 | 0.4 (0.02) | 4.8 (0.09) | 1.8 (0.05) | 0.4 (0.01) | 0.4 (0.01) |
| web, 512, 32 | 1.1 (0.04) | 4.1 (0.19) | 5.9 (0.11) | 1.4 (0.02) | −0.2 (0.01) |
| jet, 512, 32 | 0.5 (0.02) | 4.3 (0.10) | 6.1 (0.10) | −0.3 (0.00) | 0.1 (0.00) |
| nova, 1024, 256 | 0.1 (0.02) | 0.1 (0.03) | 4.4 (0.03) | 0.5 (0.03) | 0.2 (0.01) |

Ranking 32,768 blocks takes 1 to 5 ms on one core of a busy AMD EPYC, and 6 to 10 ms when nearly all of them show. A
new transfer function adds 2 to 8 ms, or 18 to 25 ms when all blocks show. Summarizing takes 0.6 ms for a block of 32³,
and 0.3 s for one of 256³.

### Limits

- Near-opaque views and thin shells fall up to 6 dB short of the true order, as a summary cannot tell which gaps line up.
  Their errors fall so steeply with effort that a tenth or a fifth of the way to level 0 makes that up.
- A camera in dense matter can get a picture 8 dB or more better than predicted.
- With blocks of 256, a picture has too few blocks for their misses to average out.
- Errors run about 1.5 dB high for data that is rough at the scale of a voxel, such as a nova of 256³.
- Effort leaves out the ray caster's early end of opaque rays, so it runs high at coarse levels in dense matter.
- Blocks that need double precision are predicted by the holders' own rule, with a guess at their steepest neighbours.
- The errors of surfaces are rough: a volume's mean miss runs from −6 to +8 dB (`--figure surface`).
- The background is taken to be black.
- The effort model follows the ray caster's beams, boxes and cells. `score_accuracy_test` fails when the two drift apart.

### Fewer rays

With rays 2 voxels apart, a block of smooth fog is expected to lose a seventieth of what level 2 would cost it, and one of thin shells a fifth. That estimate
plays no part in the score. It has four terms, each of which grows until the rays are further apart than its detail is large:

| detail | its amount | its size in voxels |
|---|---|---|
| thin layers' outlines | the block's error at level 2, times the fourth power of the clear share of the cells that hold opacity | 2.4 |
| texture | its error at level 2 | 8.6 |
| large shapes | the geometric mean of its errors at level 3 and if it were missing | 39 |
| an edge of the volume or clip box | its error if it were missing | the block's |

The errors of rays and of a level add as squares. The effort that fewer rays save is that of a half-empty block at the same distance.
Over 344 views of three volumes of 512³ to 4096³, the miss has a standard deviation of 1.5 to 3.2 dB, and one estimate in fifty is 4 dB too hopeful.

## Partial images

Whole 1024×1024 frames of the 1024³ synthetic supernova in blocks of 32, with nothing left out as hidden. Each cell gives megabytes
in the quick and the thrifty code, and millions of tinted partial pixels in brackets. The size of a partial image's cube matters
far more than its level.

| view | 2³ blocks, level 0 | 4³ blocks, level 1 | 16³ blocks, level 3 |
|---|---|---|---|
| overview, layers | 10.2 / 8.1 (4.1) | 5.8 / 4.6 (2.6) | 2.5 / 1.9 (1.3) |
| overview, opaque | 5.2 / 4.2 (1.3) | 3.0 / 2.4 (0.8) | 1.3 / 0.9 (0.5) |
| overview, fog | 17.8 / 13.3 (27.5) | 7.7 / 5.3 (13.2) | 2.1 / 1.3 (2.9) |
| overview, shells | 9.2 / 7.6 (3.6) | 5.6 / 4.6 (2.5) | 2.9 / 2.3 (1.3) |
| zoom, layers | 20.2 / 14.8 (13.8) | 11.8 / 8.6 (8.4) | 4.5 / 3.1 (3.6) |
| zoom, opaque | 11.6 / 8.7 (5.0) | 7.0 / 5.1 (3.5) | 2.9 / 1.9 (2.3) |
| zoom, fog | 19.6 / 12.3 (34.0) | 10.0 / 6.0 (17.3) | 3.1 / 1.8 (3.8) |
| zoom, shells | 24.5 / 19.1 (11.9) | 15.6 / 11.9 (7.7) | 6.7 / 4.9 (3.4) |

The PNGs are 0.4 to 2.0 MB.

| | quick, level 1 | thrifty, level 1 | quick, level 3 | thrifty, level 3 |
|---|---|---|---|---|
| packing, ns a tinted pixel | 2.3–4.3 | 3.0–10.7 | 2.4–5.0 | 4.1–9.4 |
| the same with AVX2 alone | 3.7–8.7 | 4.5–14.1 | 3.9–6.6 | 6.1–16.7 |
| blending and PNG, ms of CPU | 16–63 | 20–116 | 17–29 | 19–47 |
| the same, ms on four threads | 5–17 | 6–31 | 5–8 | 5–14 |

These are ranges over the eight views, each the best of five runs, on an AMD EPYC (Zen 5) whose other cores were busy, so they vary
by up to half from run to run. Compressing the manifest is not included.

```sh
scripts/build partial_images_bench
build/bin/partial_images_bench --edge 4 --level 1 --thrifty    # --avx2 leaves AVX-512 off; it needs 6 GB of memory
```

The thrifty code's signs use the BMI2 instructions `pext` and `pdep`. Processors without them (ARM, x86 before AVX2) use a
loop, and AMD processors before Zen 3 run them slowly. Neither case has been timed.

## Tiles

From `tiles_bench --side 4096 --block 128 --blocks 150`, once, on one core of a busy AMD EPYC. The factors are over reading floats, for the blocks that an overview needs.
Disk time is a model of 150 MB/s with seeks of 8 ms, so small bricks gain little.

| volume | transfer | level 0: tiles / and code / and layers | disk time | level 1: all three | disk time | level 3: all three |
|---|---|---|---|---|---|---|
| nova | layers | 2.2 / 3.3 / 6.4 | 3.2 | 4.8 | 1.5 | 2.7 |
| nova | opaque | 4.4 / 6.3 / 8.7 | 2.0 | 5.1 | 1.3 | 1.7 |
| nova | fog | 1.0 / 3.2 / 6.7 | 3.6 | 6.1 | 1.6 | 4.8 |
| nova | shells | 2.5 / 3.7 / 4.4 | 2.3 | 3.3 | 1.4 | 1.7 |
| web | layers | 2.2 / 3.6 / 7.3 | 2.7 | 5.0 | 1.5 | 2.3 |
| web | opaque | 4.3 / 6.9 / 9.9 | 2.2 | 5.8 | 1.4 | 1.8 |
| web | fog | 1.0 / 1.7 / 4.3 | 2.9 | 3.8 | 1.6 | 2.9 |
| web | shells | 2.7 / 4.4 / 4.8 | 1.7 | 3.3 | 1.3 | 1.5 |
| jet | layers | 1.0 / 1.5 / 3.1 | 2.3 | 2.6 | 1.4 | 2.1 |
| jet | opaque | 1.3 / 2.1 / 2.9 | 1.7 | 2.2 | 1.2 | 1.5 |
| jet | fog | 1.0 / 1.4 / 3.7 | 2.7 | 3.1 | 1.5 | 2.4 |
| jet | shells | 1.3 / 2.1 / 2.5 | 1.7 | 1.9 | 1.2 | 1.5 |

| volume | stored, as a share of its floats | coded, GB/s | checked and decoded whole, GB/s |
|---|---|---|---|
| nova | 0.32 | 0.9 | 2.9 |
| web | 0.62 | 0.8 | 2.4 |
| jet | 0.71 | 0.7 | 2.4 |

Noise that fills every bit grows by 5%.

## One gateway's limit

`gateway_bench` runs a gateway's ranking, scheduler, connections and composing on 8 cores, against stand-in holders on the machine's other cores. They answer
with stripes of true size when a real holder would have. Users' connections and the catalog are left out.

```sh
scripts/build gateway_bench && build/bin/gateway_bench keys --holders 3000 --rate 20 --seconds 10
```

With 3,000 holders a gateway serves about 12 true-size frames a second, and refuses the rest. At `--rate 10` it still refuses a third. Each result costs
its scheduler's thread 43 µs, and idling costs half a core (32-core virtual AMD EPYC, seed 1, one run each at 750e460).

## Repair and the catalog

On one 32-core AMD EPYC machine that was busy with other work, at a load average of 15 to 70.

`bench/placement/copying.py double` doubles 30 idle holders on links of 10 Mbit/s, and drains the first 30 (one run, on four cores).
`placement_test --gtest_filter='Copying*'` runs the same decisions for modelled holders, with blocks of 256³ and links of 100 Mbit/s.

| share of the links that is used | processes | 3,000 simulated |
|---|---|---|
| Filling as many newcomers as there were holders | 79% | 68% |
| Draining half of the holders | 81% | 87% |
| Repairing one site of six, which has under 1 GB on real holders (18 of them, or 60 on shared uplinks) | 55% idle, about 30% under frames, and 59% of shared uplinks under frames | 71%, or 97% of uplinks that sites share |

`bench/placement/repair_rate.py`: one of 60 holders is wiped and restarted, with no frames running. Links are 100 Mbit/s, and the round
trip is 40 ms. Two runs. Finding the loss takes 0.1 to 0.3 s from the start of the holder's process.

| lost | copied in | times one link | with the finding |
|---|---|---|---|
| 102 to 133 MB (4 holders) | 0.6 to 0.9 s | 10.3 to 15.9 | 8.6 to 13.6 |
| 25 to 34 MB (8 holders) | 0.4 to 0.5 s | 4.5 to 5.7 | 2.9 to 4.1 |

What repair costs frames: the headline in dB of the [`desk` workload](figures-of-0.2.0.md#measured), with its limit cut to 700 ms, since at 2 s it is at the 48 dB cap. One run each, at `e4f83ce`.
The headline is the mean of six frames, and runs differ by about 2 dB.

| seed | no loss | one holder wiped | one wiped every 3 s (`bench/placement/with_wipes.py`) |
|---|---|---|---|
| 1 | 39.2 | 38.4 | 34.6 |
| 2 | 39.1 | 41.2 | 40.5 |
| 3 | 36.5 | 39.1 | 29.2 |

`bench/catalog/recover.py`: all five members are wiped, and the disks are in memory. One run each, at `ad239f2` and, for the first row, `cf68077`. Each time includes up to 4 s of
waiting for holders to join. A new catalog and its gateway take 2.3 to 3.5 s before that. Every summary came back the same, and so did all blocks of the real volumes and a sample of the others.

| data | holders | blocks | on disk | `dlvr recover` |
|---|---|---|---|---|
| 120 made-up timesteps of 128³, and two real volumes (ipyvolume's Aquarius and VTK's hydrogen) | 12 | 62,016 | 5.0 GB | 9.3 s |
| one of 512³ | 12 | 32,768 | 2.8 GB | 7.1 s |
| three of 512³, in blocks of 256³ | 3 | 24 | 5.6 GB | 6.2 s |

A recovery reads each block once. By arithmetic, 250 TB on 600 holders take 53 minutes at 150 MB/s each.

`test_catalog_chaos.py`, with `DLVR_CHAOS_ROUNDS=200` and `DLVR_CHAOS_SEEDS=1170`, at `aa0af2d`: none of 13,191 acknowledged blocks was lost in one unbroken run.
Of its 200 rounds, 109 needed no recovery, 8 needed `dlvr recover`, and 83 needed a new catalog first.

`bench/catalog/measure.py --fields 5`: five times 120 timesteps of 32,768 made-up blocks, on 600 holders that are all down. The catalog has one member, and disks are in memory.
One run on four cores, with three starts. Twenty fields would take half of the catalog's room, but [have not been run](large-catalogs.md).

| | |
|---|---|
| The catalog's file | 3,005 MB |
| A member's memory just after the load, besides that file | 3,730 MB |
| A member's restart | 13 s |
| Blocks recorded, in four timesteps at once | 176,000 a second |
| From the start of a gateway's process to the end of a frame with a limit of 2 s | 3.3 to 3.4 s |
| … to the list of datasets | 4.1 to 4.2 s |
| … until it has every block's holders | 4.8 to 5.6 s |
| A timestep's summaries from the catalog: median and slowest | 79 and 130 ms |
| … from the gateway's files | 6 and 19 ms |
| Its most memory, with frames of 120 timesteps | 1,345 MB |

### What frames leave to repair

Repair, regions and uploads use what frames leave of a holder. So that they end, each resource keeps a share for them.

| resource | while frames want all of it, other work gets |
|---|---|
| processor and disk | A tenth of a core, in pieces of a megabyte, and one piece every 250 ms at least |
| the link, outwards | About 1 MB/s. Frames' bytes that the kernel has already taken still compete with it. |
| any link further on, such as a site's uplink | 100 kB/s for each holder, at most. Copies between holders pause and slow down when they meet a queue of 10 ms, whoever has caused it. |

Frames come in bursts, and copies pause for each. On a model of a holder's own link, copies take only 12% to 34% of what such frames leave. On a shared uplink they take 35% to 50%.

## Part-time holders

`build/bin/days_bench` simulates 3,000 holders, a third of which leave every night and weekend. [Its page](part-time-holders.md) has more cases.

| | day 1 | day 2 | days 3 to 30 | later |
|---|---|---|---|---|
| Learned: copies that move in a day | 30% | 1.9% | 0.3% | none |
| … and blocks unreadable at night | 2.3% | 4.1% | none | none |
| Declared before loading: copies that move. No block is unreadable. | 0.02% | 0.01% | 0.01% (one week was run) | |
