# Bricks of 64 MB on cold disks

Unless it says otherwise, a figure is from the simulator at true size (600 holders, 500 MB/s disks, 3 GB of cache each, 10 frames a second for
30 s; [the command](real-machines.md#the-simulator)), as a headline in dB for each seed. Level 3 alone gave 10.0. The score, the ray caster and the
scheduler changed meanwhile (level 3 now gives 11.7), so compare figures only within a table.

## The problem

With one timestep the headline was 8.3, *below* level 3's. With 120, 14% of frames had holes. Drawing was not the cost: a block of an overview
takes under 1 ms to draw at level 0, and 180 to 550 ms to read. A holder read on its drawing thread, so a floor waited behind every such read. And
a gateway guessed that a brick was warm if it had asked for it itself, so five of six gateways did not know, and the sixth was wrong after a decline.

## Reading beside the drawing

| step | 1 timestep | 120 timesteps | frames with holes at 120 |
|---|---|---|---|
| before | 8.3, 4.0, 6.3 | 0 | 41 of 300 |
| a reading thread, two backlogs, and lists of warm bricks (`b81c981`) | 23.0, 24.3, 23.5 | 13.5, 13.1 | 4 of 600 |
| other changes to the scheduler | 24.2, 26.9 | 10.4, 16.2 | 7 of 600 |
| bricks that are only *coming* listed apart, and reads as a measure of speed | | 17.6, 16.3 | 1 of 600 |
| floors before backups that need a fine brick (`7900bbe`) | 24.3, 26.3 | 17.5, 17.5 | 0 of 600 |

The first step's three parts went in together, so their shares are not known. On real processes, the outside checker's `fullsize` went from 26.7
to 33.6 with it, and to 48 by `e0fda47`, which has a faster ray caster too. Those are single runs on a busy machine, from the system's cache.

Tracing each hole gave the later steps:

- **A gateway sent one task to the same holder 19 times.** It had booked the read, so it took the brick to be there, and the holder declined each time.
  Now every report replaces the gateway's belief.
- **Floors starved among urgent work.** Backups fall due sooner than a fresh floor, and one at level 1 may read 69 MB.
- **A straggler that only read never noticed that it was slow,** since speed came from drawing alone.

Small bricks stay on the drawing thread. Handing one over would cost two wake-ups, of about 100 µs each, which is more than reading it from the
system's cache.

Asking the kernel to read ahead, with no thread of our own, was not built. The copy, the checksum and the cells would still be on the drawing thread.

## Which blocks share a disk

Cubes of 2³ save tasks and bytes, but at this size links are idle, and one cube is 550 MB on three disks.

| `--cluster-edge` | 1 timestep | 120 timesteps |
|---|---|---|
| 2 | 24.1, 26.6, 24.4 | 17.6, 17.4, 17.5 |
| 1 (chosen for blocks of 256³) | 30.3, 34.7, 34.8 | 8.5 (6 refused), 16.1, 16.1 |

That is a real trade-off, and `policy.cluster_edge` keeps both. We chose the larger gain. Why single blocks lose at 120 is not known. A guess was that
more of their levels 1 and 2 come from regions, whose 69 MB are read for a few blocks. Splitting such pieces won back only a part:

| a piece that would read over 16 MB of regions (one seed) | 1 timestep | 120 timesteps | first picture at 120, ms (p50) |
|---|---|---|---|
| is drawn whole | 29.2 | 15.0 | 465 |
| is split if it reads 1.5 times its own blocks' bytes | 29.6 | 15.6 | 420 |
| is always split (chosen) | 29.8 | 15.6 | 310 |
| the same, with cubes of 2³ | | 17.2 | 307 |

## Fresh pages

In a profile of real holders with a cache too small for their blocks, clearing fresh pages took 11% of all time, and the copy from the system's cache 0.4%.
A brick at a face of the volume was also copied once more, to widen it, and 56 of the 64 regions that floors are drawn from touch a face. Widening in place and
reading into the memory of evicted bricks took a read from 28–90 ms of CPU to 14–20 (`051baa8`). A cache that is still filling pays for its pages once.
The simulator still assumes 41 ms.

## What lost

| idea | 1 timestep | 120 timesteps | why |
|---|---|---|---|
| as it stood (`7900bbe`) | 24.3, 26.3 | 17.5, 17.5 | |
| Add each block's bytes to its price, as effort. | 20.8, 23.9 (at 0.01 a byte) | 13.1, 12.4 (at 0.3) | The hardest views bought less, and the disks stood idle. The trial against each holder's disk already limits a plan. |
| Steer urgent reads away from disks with other work. | | 17.4, 17.4 | No gain, and first pictures came later. |
| Leave the disks out of the fleet's urgent backlog, or always allow backups. | 29.2 against 29.2 | 15.0 and 14.8 against 15.2 | A wrong guess at why frames had begun to end as their floors. |

These were a line or two each, and were not committed.

Reading only the part of a brick that rays meet was not built. A level has one checksum, so it would take a new disk format. And the rays of an overview are
about ten voxels apart, while a page holds four rows, so they would touch much of it anyway.

## What is left

With one timestep, nearly all the worst frames are in the first 5 s. Only about 3,000 of the supernova's blocks matter, and after that they are warm. A holder
cannot tell which those are before it is asked. With 120 timesteps the fleet's disks deliver about 14 GB a frame, of which a cold floor takes up to 4.4.

## The simulator's cache

It used to keep every brick at its first read, and to empty itself when full. It now uses the holder's own `Shelf`, which keeps a small, fine brick at its
tenth read. That alone took the small-block headline from 36.5 and 38.2 to 34.7 and 35.5, nearer to what real processes give.
