# Loading at the links' speed

A scale model of the archive (48 holders slowed 1 to 10 times, on 100 Mbit/s; three timesteps of 1024³ in blocks of 128³) took 6 to
8 minutes to load. On 100 machines, loaders lost 1,783 connections and sent a third too much. [ingest.md](ingest.md) has
the loader's earlier choices. Figures are single runs on a 32-core machine at a load of 20 to 70, so they steer and do not judge.

## The roofline

Every copy enters some holder's link, so the time is at least the busiest holder's bytes over its link's speed. The 48 links take
600 MB/s together. Shares that follow speeds of 1 to 10 give the fastest holder 2.6 times the mean, or more by the luck of the draw.

| the archive model | bytes on holders | spread evenly | shares by speed |
|---|---|---|---|
| floats: three copies of four levels, and regions | about 55 GB | 90 s | 4 minutes or more |
| coded, at the 0.46 measured below | about 25 GB | 42 s | 110 s or more |

So neither coding nor a perfect pipeline would give two minutes alone. The loader's processor needs about 20 s of a core for
each GB of volume, or up to 260 s in all, so it binds below about five cores. It has no hot spot: summaries take a quarter, page faults and reads a third.
Keeping freed memory with `mallopt` saved 5%, within the noise, and was left out.

## Each step

`bench/placement/loading.py`: the same fleet, with two timesteps of 512³ in blocks of 64³, a twelfth of the voxels. Each row adds to
the one above. "Needs" is the busiest link's bytes over its speed.

| step | blocks saved | needs | regions too | needs | sent by the loader |
|---|---|---|---|---|---|
| before | 28.8 s | 24.3 s | 36.6 s | 29.0 s | 4,045 MB |
| one sender across timesteps | 25.4 s | 22.1 s | 33.0 s | 26.8 s | 4,045 MB |
| shares by disk as well as by processor | 12.4 s | 8.8 s | 21.0 s | 11.7 s | 4,045 MB |
| coded blocks | 7.1 s | 4.1 s | 11.3 s | 5.8 s | 1,811 MB |

I expected the pause between timesteps to be the main loss. It was a second or so: the busiest holder is the same in every
timestep, and its link was already full. Placement was the main loss, with 3.6 times the mean on one holder.

Round trips and handshakes weigh too much in so short a load. With three timesteps and links of 12.5 Mbit/s, bytes and links are both an
eighth of the archive model's. Blocks were then saved in 64 s (the busiest link needs 48), and regions made by 98 s (68). That is the estimate for the
archive model, which was not itself run here. Most of the gap is the last timestep's regions, which start only when it is whole, and pass from holder to holder.

## Coded once

A loader or gateway codes a block, and those bytes cross every link and lie on every disk. How far a holder checks them depends on
who sent them.

| from | check | why |
|---|---|---|
| a loader or gateway | decodes every level against its checksum | "Saved" must mean that the floats come back. |
| a holder, in repair | the same, and each tile's range | The fingerprint does not cover the index, and a false range would hide tiles for good. |
| a holder, passing on a region | the tiles' checksums | A region is a cache, and has no fingerprint of its own to hold it against. |

## Lost connections

A holder keeps 1 GiB for loaders, and leaves the rest unread until their turn. A loader took 20 s of silence, and a second for each
2 MB, for a stall. It hung up, and sent the batch again to all three holders. A longer patience would only move the cliff, so a
holder now tells its loaders every 4 s that it is taking somebody's blocks. With 18 loaders of one 80 MB block each, and three
holders on 100 Mbit/s, 0.2.0 lost 15 connections and this lost none.

A batch that one holder fails now goes only to its substitute. The first version missed that the next round regroups blocks, so a batch
mixed blocks that lacked different holders: with one of four holders killed it sent 5.2 copies of each block, against under 3.9 now.

## Shares by disk

A block in memory costs a holder only drawing, so shares followed speed. A cold one must be read first, and a fast processor has no
faster disk: the fast holders' disks choked while the rest idled. The weight is now `1 / (1/speed + 3·cold)`, with speed relative to the mean,
and `cold` the part of all described datasets that the caches cannot hold. Data that fits in memory is placed as before. For an archive,
speeds of 10:1 give shares of 2:1. The 3 is a ratio of times, and was not tuned: 0.45 s to read a 64 MB block, over about 0.15 s to draw it.

Measured disk speeds are not used. Disks are idle, or behind the page cache, when most blocks are placed, and a figure that wobbles would
have the rebalancer move data to and fro. So a fleet that mixes SSDs with spinning disks gives its SSDs too little, and unequal links do not count either.

The gain in loading is measured. **A gain in pictures is not.** One pair of runs, at 512³ with disks of 2.5 MB/s and 2 MB of cache, gave a median of 15.9 dB
with these weights and 17.0 by speed alone, and a headline of 0 for both. That model kept its 8 ms seeks while the bricks shrank
eightfold, and the machine was overloaded, so it decides nothing. Setting `kReadingPerDrawing` to 0 gives the old shares, for a comparison at full size.

## Three copies from the loader

A loader sent each block three times, until [holders passed blocks on](passing-blocks-on.md). `--part` spreads a load over more links instead.
