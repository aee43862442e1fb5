# Tiles: reading less from cold disks

The layers and the dither on this page were later replaced by [sections](fewer-bits.md).

## The problem

Users roam over 120 timesteps, and caches hold under 1% of them. A scale model of that (48 holders, disks of 20 MB/s with 8 ms seeks, 20 MB of cache
each, three timesteps of 1024³ in blocks of 128³, ten frames of 256² a second) gave a headline of 18.0 dB and a median of 27.2, against 47.7 with free
reads. A holder read every float of a brick, however little of it a view needed.

## The predictor

Bits a voxel, from a NumPy model on 600 random tiles of 16³ of the supernova at 1024³. Residuals are packed in groups of 16. "Tinted" tiles pass 0.04.

| level | tiles | along x, y and z | along y and z | along z | x, y and z, with 16 raw bits | y and z, with 16 raw bits |
|---|---|---|---|---|---|---|
| 0 | tinted (11%) | 21.6 | 22.0 | 23.5 | 22.1 | 22.4 |
| 0 | the rest | 9.7 | 10.0 | 16.5 | 19.0 | 18.6 |
| 1 | tinted (16%) | 21.7 | 22.0 | 23.2 | 22.6 | 22.7 |
| 2 | tinted (28%) | 22.4 | 22.5 | 23.6 | 23.3 | 23.2 |

We expected the third axis to matter in the smooth wind. It gains 0.3 bits, and costs a prefix sum inside each vector. Without it every column of a tile
is independent, so the decoder only adds whole rows, at any vector width. Raw layers cost a rough tile almost nothing and double a smooth one, so each
tile chooses its own number.

## How many bits

The rule chosen here was later [replaced by a certain bound](bugs/margin-kept-by-chance.md).

The first sketch was a purely statistical rule: dither every voxel, and keep six deviations of the sum along a ray inside the margin. Working through it showed a hole. At a corner
of the transfer function, such as the foot of a ramp, a mean-zero error in the value gives a *one-sided* error in opacity, and that adds up linearly. It is no rare case: simulations have
density floors, and users put the first point on them. The rule therefore bounded bias and noise apart. It won bits back where the transfer
function is opaque, since a ray cannot stay there for long.

| option | mantissa bits for the steeper shells at 1024³ (by hand) | why not |
|---|---|---|
| A certain bound, with no dither | 21 | Saves almost nothing. |
| Dither, with bias and noise bounded (chosen) | 19 | |
| Noise alone | 17 to 18 | Wrong on plateaus. |
| Trust tiles that the encoder has found rough | about 15 | It rests on a model of the data, and not on a proof. Four bits fewer would save 16 to 22% of disk time (below). Not built. |

A second trap came up in the cache. A tile that was read coarsely for fog may be clear for the next view, which then asks for none of its bits, and its errors can reach
into the tinted range. So a brick is decoded from the view's own selection, and a kept one is checked against each new transfer function (`TileChooser::usable`).

## The roofline

The disk time that an ideal plan needs for one frame of the scale model, with no cache at all, in seconds. It is the mean over 100 of its views. Each block's error at each level comes from
a reference renderer on 700 pixels, and its bytes and seeks from the real index. The plan buys the cheapest levels, treating blocks' errors as independent. **The disks give a frame 4.8 s.**

| for | floats | tiles and code | and layers | with four bits fewer (not safe) |
|---|---|---|---|---|
| 27 dB | 3.6 | 2.2 | 1.9 | 1.6 |
| 33 dB | 7.4 | 4.3 | 3.6 | 2.9 |
| 40 dB | 12.5 | 7.0 | 5.5 | 4.3 |

| transfer | all at level 3, 2 and 1, dB | 33 dB: floats / now | 40 dB: floats / now |
|---|---|---|---|
| shells | 15.1, 18.4, 23.1 | 12.5 / 7.0 | 17.9 / 9.5 |
| opaque | 12.9, 16.9, 24.2 | 9.6 / 3.7 | 13.8 / 5.1 |
| layers | 21.1, 25.2, 33.2 | 4.1 / 1.9 | 15.2 / 5.1 |
| fog | 25.2, 30.6, 39.3 | 0.9 / 0.5 | 3.8 / 1.7 |

A second is 20 MB. So floats could not give every frame 33 dB, and tiles can, before any cache. The timestep is stored in 0.39 of its floats (2.01 of 5.15 GB, all levels).

## What each step gains

[Another page](figures-of-the-parts.md#tiles) has the three synthetic volumes. Tiles alone give 1 to 4.4 times at level 0, and nothing for fog. The code gives about 1.5 more, or 3 in smooth wind.
Layers give 2 to 2.6 more for fog and translucent layers, and only 1.1 to 1.2 for thin shells, which set the headline. The signed jet gains least, since every sign and exponent is in the top.

Two public files, at level 0, as tiles / and code / and layers:

| file | stored | layers | opaque | fog | shells |
|---|---|---|---|---|---|
| VTK's hydrogen orbital, 64³ floats | 0.77 | 2.0 / 2.7 / 3.9 | 4.0 / 5.3 / 5.8 | 1.0 / 1.3 / 2.8 | 2.0 / 2.7 / 3.0 |
| ipyvolume's Aquarius A2, 120³ bytes | 0.27 | 1.1 / 4.5 / 4.5 | 1.7 / 7.4 / 7.4 | 1.0 / 4.1 / 4.1 | 1.1 / 4.8 / 4.8 |

Integers have no layers: their zero bits are shifted out, which dither would fill with noise.

## In a cluster

Both are single runs, for steering. The scheduler was replaced in the same release, so neither shows what tiles gain alone.

| where | headline / median, dB | what else |
|---|---|---|
| 100 separate machines, 4096³, 25 MB of cache, 150 MiB/s (14.4 / 37.7 at 0.2.0) | 9.5 / 40.5 | Of 77 frames, one was late and one had holes. Cold floors took 0.4 to 1.7 s. Regions were being moved. |
| The same at 500 MiB/s, with 30% close views (29.4 / 40.9 at 0.2.0, without them) | 30.8 / 44.8 | No broken promise. Holders read 32 MiB/s at the median. |
| 12 holders on a busy machine, 512³ in blocks of 128³, 10 MB/s, 10 MB of cache | 16.9 / 27.6 | No broken promise. It has a quarter of the scale model's disks, and was not run at 0.2.0. |

In the last, the disks were about 65% busy, and a third of that was seeks: 29 for each frame. The worst frames were planned at levels 2 and 3, or ended as their floors. So the next
gain lies in the plan, and not in fewer bits. Those 100 machines converted 1.2 TB of floats into 384 GB in about 100 s.

Holders took an order that only read ahead. Its last sender went, and so did it (acee4f3).

## Smaller decisions

None of these was timed against its rival.

- **Smooth tiles lie behind all layers of the rough ones.** A spinning disk passes over a gap no faster than it reads it, so what a view skips must lie at the end.
- **Regions are not cut into cells by place.** A task's border needs a sliver of up to seven neighbouring cells, and passing over those would cost what the cells save.
- **Every brick goes through the reading thread.** Small ones used to be read by the drawing thread, which then stood still for each seek. They are now kept coded at their first read, so the hand-over is paid once.
- **The drawing thread decodes,** so that the disk never waits for the processor, and only one task's floats exist at a time.
- **The cache counts uses, and not just the last one.** In the scale model the fleet reads its caches' size every second, which would flush the coarse levels from a list by age.
- **A start reads one listing of tables,** since a seek for each of 200,000 packs takes half an hour. Dropping part of a pack deletes the listing first, which needs no free space.
