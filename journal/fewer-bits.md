# Fewer bits

## The problem

From cold disks the worst frames had 20 to 25 dB. Holders read enough of each voxel to keep every pixel within 0.08 of a level, which took about 21 bits of mantissa for thin shells. But 40 dB allows an error of 2.5 levels.
A trial that stored voxels with only 4 bits raised the worst frames of a scale model from 25 to 43 dB. So bits became a third way to back off, beside levels and rays. A manifest states them, and the reference rounds alike.

Timings here are from an AMD EPYC without AVX-512, which other work kept busy. Every figure from a cluster is one run.

## The layout

The old code could not serve. Its layers were dithered, so a tile's leading bits were not those of its floats, and its top ended wherever the tile's noise began.

The first idea was a fixed top of 4 bits with raw layers below. That would store 19 raw bits for every voxel of a smooth wind, which took 5 in all. It was not built.

What made it simple is that a residual, taken modulo 2ᵈ, needs only the low `d` bits of the voxels. So a float can be cut into fields of up to eight bits, and each predicted by itself. One small code then serves all six sections.
A field that a tile shares is two bytes, so narrow ranges and rounded copies cost nothing for the bits that they do not use. Sign and magnitude are kept apart: as ordered integers, a field that crosses zero would jump by thousands of steps.

`tiles_bench --blocks 12`, at 8192³ and level 0. A cell is the size of a block's floats over the bytes that an overview reads.

| volume | transfer | before | 4 bits | every bit |
|---|---|---|---|---|
| nova | shells | 4.1 | 27.7 | 3.8 |
| nova | fog | 6.3 | 55.2 | 2.3 |
| web | shells | 6.8 | 55.0 | 6.1 |
| web | fog | 3.9 | 14.2 | 1.5 |
| jet, which is signed | shells | 3.4 | 20.4 | 2.9 |
| jet | fog | 3.4 | 10.0 | 1.4 |

The last two columns were taken before the wide field below, which only helps the last. That column is the price of deleting the old bound on unread bits: a cold frame of fog with `every_bit` reads up to 2.7 times as much as it did.
The bound could have stayed, to spare such frames the last section. It went because it saved next to nothing for shells, and made a decoded brick depend on the transfer function.

### What it costs on disk

We expected the sections to be nearly free. They are for rough tiles. But cutting a smooth field at any bit leaves a noise of ±1 in the residuals, which costs about two bits a voxel at every cut.

| stored, over the floats | before | six fields | with a wide field |
|---|---|---|---|
| nova, 8192³ | 0.297 | 0.439 | 0.364 |
| web | 0.611 | 0.668 | 0.668 |
| jet | 0.665 | 0.699 | 0.699 |

So a tile may keep its last 14 bits as one wide field, if that saves 15% of them. A view that needs 12 bits of such a tile reads them all. The cuts at 4, 6 and 9 bits remain, and a supernova of 512³ grew by 30% when it was converted.
Fewer cuts would cost less, but narrow fields need 9 or 12, and thin shells 6. An entropy coder would win back perhaps a third, and was not tried.

### Speed

Nanoseconds a voxel, for a rough box of 130³ whose tiles are decoded into a core's own cache:

| | encode | decode every bit | 6 bits, floats / half-words | 4 bits, floats / half-words |
|---|---|---|---|---|
| before | 5.0 | 0.69 | | |
| now | 6.4 | 0.94 | 0.43 / 0.34 | 0.33 / 0.24 |

A row of a tile is one vector of half-words. Its residuals come out with one shuffle and two multiplications, whatever their width, so nothing branches.
At 4 bits a row takes about 4 ns, in three passes. Fusing them for tiles that are exactly 16 wide might halve that. It was left, since writing the brick to memory takes longer.

The pieces' checksums moved from the index into the pieces. That cut the index from 48 to 20 bytes a tile, which matters once a tile's first section can be 200.

## Converting

The store already converted the raw packs of 0.2.0: it writes a new pack, syncs it, and only then drops the old. Treating version 3 the same way needed only a plain decoder, and no new order of writes.
The catalog's checksums are of floats, so nothing there changes. The rival was to keep drawing from old packs tile by tile, which would have kept two indices and two decoders on the frame path for good.
The price is that an unconverted level is read whole and coded anew when it is used, so frames are coarser until the conversion ends.

Three holders with 903 MB from 0.5.0, in blocks of 256³, converted in 7 s while they were killed nine times. Every block then read back exactly. A holder peaked at 150 MB.
In a run without the kills, a frame asked for at the start came in time, at level 2.

## Estimating the error

A summary has 16 bands of values with their shares, and how often cells straddle each band's edge. That gives how far a ray stays within one step of the rounding, and so how long each error lasts.

`bits_bench FIELD --side 256 --image 128`, at 4 bits unless stated. Cells are expected / drawn, in dB, for four views. The constants were fitted on these same fields.

| field, transfer | each value by itself | averaged over what a step passes (kept) |
|---|---|---|
| nova, shells | 29–35 / 46–48 | 45–50 / 46–48 |
| web, shells | 29–31 / 42–45 | 43–45 / 42–45 |
| jet, shells | 10–16 / 31–32 | 18–24 / 31–32 |
| narrow, opaque, 9 bits | 21–25 / 35–37 | 23–27 / 35–37 |
| a floor at the first opaque value | 14–19 / 11–16 | −3–2 / 11–16 |
| that, 6 bits | 26–31 / 14–21 | 9–14 / 14–21 |

The first version forgot that a step is pre-integrated, which blunts a layer that is thinner than a voxel. It also dimmed a floor's fog by the dense things in its block, though the fog lies in front of them.
A floor is found from the summary's knee: if a sixteenth of the voxels lie at the block's least value, its first band is that narrow.

Two fields were added after the fit. Shells that are five times as thin gave 31–36 / 32–36. The logarithm of the supernova gave 43–48 / 39–42, so the estimate was too hopeful. In close views on a cluster it seemed worse still: a layer that is next to nothing of its block can fill the picture.
So the estimate is now at least what the thinnest layer in the blocks' range would lose in such a view, which goes by the square of a step over the layer's width. That gives 35 for the logarithm, and hardly changes the others.
The estimate is about 10 dB too gloomy for the jet, which costs two or three bits.
Measuring the error on a picture would need two pictures that differ only in their bits, and was not built.

## Choosing

At first every bit was an option like any other. On a scale model with cold disks that gave a headline of 26.5 dB, though 44.4 without the first six seconds.
The holders had only read from the system's cache, and reported that reading was free. So the first frames took every bit, and the disks needed three seconds to recover.
Now a pass that has a price never buys bits whose error cannot be seen. Only the free pass of a frame that is alone does, after it has a good picture. On an idle cluster that is one more pass before full detail.

Blocks of 32³ and less are never rounded by the planner. It has no forecast of their reading, and holders would keep each brick decoded for several numbers of bits.

## What it gains

The scale model has 768³ voxels in blocks of 128³, on 21 holders with disks of 20 MB/s and 7 MB of cache each, and ten frames a second. Both builds of today rank parts, and have neither their cache nor bricks of half-words.

| | headline / median, dB | frames under 30 dB | MB read | seeks |
|---|---|---|---|---|
| 0.5.0 | 20.3 / 32.2 | 34.5% | 6,887 | 30,311 |
| bits, with every bit as an option | 26.5 / 48 | 3.2% | 3,254 | 13,901 |
| bits | 44.4 / 48 | 0.2% | 1,962 | 9,347 |

Those ran on eight cores of their own. A later build, squeezed onto three cores that other work was using too, had 38.0 / 48 and no frame under 30 dB.
Stepping through twelve cold timesteps, the first frame had 25.9 dB and all the others 48.

Other fields had 512³ voxels on nine holders, with disks of 10 MB/s, 5 MB of cache and six frames a second, all on three busy cores. The first four are made from the supernova. No promise was broken.

| field | 0.5.0: headline / median | now | usual bits |
|---|---|---|---|
| from 0.446 to 0.493 | 12.6 / 23.5 | 34.9 / 48 | 9 |
| its logarithm, which is signed | 9.8 / 22.7 | 36.7 / 48 | 4 |
| with no data in places | 12.2 / 20.5 | 38.7 / 48 | 4 |
| only shells, five times as thin | 13.4 / 15.8 | 14.2 / 29.0 | 4 |
| log-normal noise with Kolmogorov's spectrum | 16.4 / 27.4 | 31.6 / 44.4 | 4 |

Only one reached 38 dB, and [other fields](other-fields.md) has what came of that. The thin shells kept the processors busy and left the disks idle. The noise fills every tile, so its disks were three quarters busy. The signed field's worst frames took 4 bits where 6 were due.
These runs came before the bound for thin layers. A later build had 38.1 dB for that field, and 40.8 with both the bound and bricks of half-words, when none of its eight worst frames was of shells with 4 bits.

## In turn against 0.5.0

The whole scale model ran on a machine of its own: 48 holders, three timesteps of 1024³, and no AVX-512. `cfac9da9` has fewer bits, ranked parts and the cure for steep bricks, but not yet the cache of parts or bricks of half-words. No promise was broken.

| seed | build | headline / median, dB | frames under 30 dB | first picture, ms (p95) | gap in a drag, ms (p95) | seconds that the cores waited for their host |
|---|---|---|---|---|---|---|
| 20411 | `1649f911` | 28.1 / 42.8 | 3.3% | 69 | 109 | 70 |
| | `cfac9da9` | 46.8 / 48 | none | 87 | 147 | 41 |
| 20412 | `1649f911` | 25.0 / 43.0 | 4.5% | 88 | 134 | 24 |
| | `cfac9da9` | 47.1 / 48 | none | 130 | 156 | 407 |
| 20413 | `1649f911` | 27.2 / 41.8 | 5.7% | 102 | 139 | 260 |
| | `cfac9da9` | 47.4 / 48 | none | 129 | 150 | 1,200 |

First pictures came later in all three pairs, also in the one whose host was calm. The delay [did not show on the final build](figures-of-0.6.0.md#the-archives-first-picture).
A later run, at about `48cf2893` with one timestep, a third of the cache and AVX-512, had 52 ms at the 95th percentile, so it did not show the delay. Its sketches were one task each, which read nothing and spent a seventh of its time decoding.
0.5.0 was not run beside it. We guessed, wrongly, that with three timesteps a sketch's region drops out of the cache more often.

## Playback

In turn against 0.5.0 and without AVX-512, on seeds 20631 to 20633, `c80aad92` had headlines of 17.4, 48 and 48 dB, against 19.2, 19.0 and 18.8. Its medians were 48, against 32.0, 29.7 and 28.2.

Twelve cold timesteps ran on seven seeds at about `48cf2893`, with the whole cluster on two shared cores. Every frame but the first had 48 dB. The first had 21.5, 32.6, 37.4, and four times 48.
No holder has measured its disk by then, so the first pass is planned for 0.1 s and takes over 1. If a quarter of it is handed back, its smaller successor is planned as blindly: in the worst run it left 66 of 109 blocks at level 3.
A holder would have to probe its disk, past the system's cache, when it starts. That was not built.
