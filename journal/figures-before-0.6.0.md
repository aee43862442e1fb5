# Figures of the builds before 0.6.0

These stood in the manual until the release was measured as a whole. Each is of the commit that is named with it. [The manual](../docs/benchmarks.md) has the release's figures, and defines the headline.
The last table's work was not measured again.

## Frames on one machine

Unless a row says otherwise, 600 slowed holders hold 2 × 1024³ voxels, on links of 100 Mbit/s with a round trip of 40 ms, while some straggle, die and return.
Their blocks are small (32³) and all in memory, which flatters. Frames have 1024² pixels and 2 s.

An outside checker sent requests for 60 s, and compared 50 to 300 pixels of each frame with its own renderer. The machines were virtual AMD EPYCs of 32 cores.
A cell has a value for each seed. No frame was refused or late, or had missing blocks.

| setting | commit | seeds | headline, dB | median, dB | first picture, ms (p95) | gap in a drag, ms (p95) |
|---|---|---|---|---|---|---|
| 10 frames a second | `c80aad92` | 30711–30713 | 38.7, 36.6, 33.8 | 48, 48, 48 | 240, 244, 239 | 167, 171, 174 |
| 40 frames a second | `c80aad92` | 30721–30723 | 23.2, 23.3, 23.6 | 30.9, 31.9, 31.3 | 392, 399, 443 | 274, 264, 284 |
| 100 frames a second from 400 users, with `allow_smaller` | `d930ad68` | 9201 | 21.0 | 27.5 | 404 | 356 |
| Gateways on 100 Mbit/s | `d930ad68` | 9401 | 29.8 | 45.0 | 467 | 273 |
| 48 holders, 3 × 1024³ in blocks of 128, disks of 20 MB/s, caches of 20 MB, 256² pixels | `cfac9da9` | 20411–20413 | 46.8, 47.1, 47.4 | 48, 48, 48 | 87, 130, 129 | 147, 156, 150 |
| One user plays 12 cold timesteps of 384³ in blocks of 64, on 12 disks of 1.5 MB/s, 512² pixels | `48cf2893` | 31023–31025 | 32.6, 48, 21.5 (the first frame; all others have 48) | 48, 48, 48 | 33, 46, 21 | |
| Close views of a few features | `b750ca5` | 8401 | 47.5 | 48 | 153 | 152 |
| The same for 16 users, on 48 holders with blocks of 256³ | `e13cbe9b` | 30731–30733 | 37.0, 43.7, 42.1 | 48, 48, 48 | 108, 110, 91 | 147, 141, 141 |
| 16 users on 5 Mbit/s with `allow_smaller`, 60 holders, 512³, 30 s | `b750ca5` | 8201 | 30.4 | 48 | 147 | 153 |

The rows of `c80aad92`, `cfac9da9` and `e13cbe9b` ran alone on their machines, straight after loading and without AVX-512. The playback reused one loaded cluster, with AVX-512.
The rows of `d930ad68` and `b750ca5` are of earlier releases, whose partial images took fewer bytes and less time, so they flatter. They reused loaded clusters, and those of `b750ca5` shared the machine with other work.
No seed was tuned to. A busy host can cost [10 dB](large-bricks.md#what-they-cost-elsewhere).

## Reductions against yt

The aim is ten times yt's speed. **It is missed for most work on small volumes, and for expressions.** A cell has the milliseconds of a Python call, and then how many times as fast as yt that is.

| | 64³ | 128³ | 256³ |
|---|---|---|---|
| Statistics | 4.5; 1.3 | 7.9; 2.4 | 16; 15 |
| Radial profile | 6.4; 11 | 14; 29 | 24; 115 |
| Histogram | 5.8; 6.1 | 11; 13 | 23; 35 |
| Phase plot | 11; 3.5 | 18; 8.4 | 44; 28 |
| Projection | 5.6; 7.9 | 10; 20 | 23; 57 |
| Oblique projection | 6.6; 5.1 | 15; 5.9 | 43; 12 |
| `a * b**2 / 2` | 4.9; 1.5 | 10; 2.4 | 31; 4.9 |
| `log10(b / a**(5/3))` | 5.6; 1.4 | 15; 2.9 | 51; 6.5 |

These are medians of five from `bench/reductions.py` at `07188c02`. Three holders, a gateway and yt had the same four cores of a busy virtual AMD EPYC, of which yt uses one.
Ratios swing by up to twice between runs: statistics of 256³ gave 7.6 in another.

## Frames of a refined mesh

The aim is a headline of 40 dB on 100,000 leaves in 12 tiers. **It is met in two runs of three:** at `63106f46`, seeds 5, 7 and 8 gave 40.7, 42.7 and 18.1 dB, each from empty caches. The median was 48 dB, and no frame was late.
In the third run two users dragged at once, which left frames as their sketches and got one refused. A repeat of it gave 32.3 dB, and seed 9 gave 39.0 with two stragglers and with holders being killed. The whole cluster had eight cores of a virtual AMD EPYC with AVX-512, whose other cores were busy.

```sh
dlvr up --dir star --holders 24 --gateways 2 --groups 3 --slowdown 3:8 --link-mbit 100 --gateway-mbit 1000 --rtt-ms 20 --seed 3
dlvr synth --dir star --dataset star --kind star --block 16 --tiers 12 --leaves 100000
dlvr bench --dir star --dataset star --synth star --users 8 --rate 2 --seconds 40 --seed 5 --pixels 200 --check-pixels 20
```

## Loading a volume

One loader on 1 Gbit/s sent a supernova of 1024³ to 48 holders on 100 Mbit/s, with eight cores of a busy virtual AMD EPYC and all data in memory. Each figure is one run.

```sh
/usr/bin/python3 bench/placement/loading.py --block 256 --loader-mbit 1000 nova.npy -- --set holder.cache_mb=20
```

| | measured | the aim |
|---|---|---|
| Bytes sent for each byte of voxels | 0.60, where one compressed copy is 0.59 | 0.5: **missed** |
| A loader's core, to three holders without caps | 149 MB/s, and 135 without AVX-512 | 200: **missed** |
| The whole load of 64 blocks | 93 MB/s, or 45% of the loader's link | 85%: **missed** |
| Its middle three fifths | 177 MB/s, or 86%. In blocks of 128³, 96%. | |
| What frames lose beside a load of 66 MB/s (`frames_beside_loading.py`) | 0.4 dB, and none is late | under 2 dB |

## Loading meshes against yt

| | a blast: 8 outputs of 5 fields, 5 levels and 4.0 million cells | a core: 1 field, 10 levels and 290,816 cells | the aim |
|---|---|---|---|
| yt reads it | 24.4 to 25.3 s | 1.6 to 1.7 s | |
| `dlvr ingest` loads it | 22.2 to 23.1 s, or 0.9 times that | 2.0 to 2.2 s | under 2 times, and under 5 s |
| From one file to a 1024² picture | 4.5 s, against yt's 42.0 | 2.4 s, against 17.4 | 30 times as fast: **missed** |
| The largest relative error in the mass and the extremes | 0 | 2e-8 | float32's rounding |
| The masses of 16 shells differ from yt's, as a share of the heaviest | 5e-2 | 1e-3 | the same: **missed** |
| They differ from the exact masses; and yt's do | 5e-3; 6e-2 | 2e-4; 1e-3 | |
| Bytes stored for each cell and copy | 4.2 | 22.4 | under 12: **missed for the core** |

These are from `bench/meshes.py --picture` at `39b0e832`, with three runs of each load and one of each picture. The loader, six holders, two gateways and the catalog shared eight cores of a virtual AMD EPYC, with their data in memory. yt 4.1 uses one core.

A first picture waits for yt to start and read the file, which alone takes a fifteenth of yt's time for the blast's picture. In the core, seven eighths of the voxels repeat a coarser cell, because each level's refined middle lies across eight blocks.
A sphere or a shell differs from yt's where its surface cuts such a cell. yt counts the whole cell by its centre, and dlvr counts each voxel by its own, which is nearer the exact mass.

## Other work

Unless it says otherwise, each figure is from a busy virtual AMD EPYC, and is of the commit that recorded it. None has been measured again since.

| what | figure | method | commit |
|---|---|---|---|
| Statistics; a radial profile; a projection; an oblique one, of 512³ | 77; 121; 110; 237 ms, where yt on one core takes 1,398; 28,806; 11,617; 3,153 | `bench/reductions.py`, on three cores, median of three | `5b6f2533` |
| That profile, beside frames that never pause | 2.1 to 2.4 s | the same | `558e84cb` |
| An opaque isosurface; three translucent ones | 4 to 11; 10 to 47 times a volume's work | `kernel_bench --side 512 --every 3 --transfers layers --figures plain surface glass` | `56d74b5e` |
| One gateway of five cores, at 40 frames a second from 3,000 stand-in holders | Serves 84 to 98%, mostly at level 3, and refuses the rest | `gateway_bench DIR --cores 5`, three seeds | `f4ea5bdf`, `da16d667` |
| A gateway with five fields on 3,000 stand-in holders, which share its eight busy cores | Serves after 5.7 s, or 8 s on a new machine. The longest step of its loop takes up to 21 ms then, and 62 ms with frames. | the set-up of `bench/gateway/loop_steps.py`, five starts | `b6809555` |
| Repairing a lost site beside frames | 30% of the links; the median frame loses 0.8 to 2.9 dB | the fleet of `bench/placement/restarts.py`, two seeds | `6bb02f74` |
| Restarting all holders, gateways or groups in turn, beside frames and movies | The median frame loses under 1 dB, and none is late or refused. | the scenes of `bench/placement/restarts.py`, one run each | `cc11b33e` |
| Filling new holders; draining | 79; 87% of their links | `bench/placement/copying.py double` | `f4ea5bdf` |
| A catalog of 20 × 120 timesteps of 32,768 blocks | 12.5 GB, or 12.7 with the blocks' hashes; a gateway takes up to 1.9 GB, and knows all blocks' holders after 31 s | `catalog_filler --timesteps 2400`, one member | `da68f3f1` |
| Full detail of 1024³ on an idle cluster, against one OSPRay 3.2 process on the same 8 cores | 5.9 to 11.3 times as fast, and 7.5 in the geometric mean. The pictures agree to 21 to 52 dB. | `bench/kernel/compare_with_ospray.py cluster --runs 2`, with the machine's other cores busy | `88d607b6` |
