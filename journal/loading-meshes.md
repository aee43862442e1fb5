# Loading a mesh as leaves

## The problem

`from_yt` spread the finest cell over the whole domain, for one field at a time, on one core. Eight outputs of a five-level blast took 54 times as long to load as yt took to read them, and ten levels would have taken days.

## Where the time goes now

One real output of Athena++ has 6,560 grids of 8³ cells. With five fields it becomes 1,464 leaves of 16³. These are seconds of processor time, from one run on a busy machine:

| step | seconds |
|---|---|
| yt opens the file and builds its index | 1.8 |
| Choosing the tree, for two edges | 0.005 |
| yt reads the cells | 0.9 |
| Pasting them, and the means of the branches | 0.6 |
| Cutting out the leaves with their margins, 946 MB | 1.0 |
| Two gateways cut levels, summarise and code them | 6 |

yt's index cannot be shared among cores, so whole outputs are, in forked processes. Only when there are fewer outputs than cores are one output's grids shared out too.

## From the file to a first picture

The goal is 30 times yt's speed. yt takes 42 s to draw the blast's last output, which leaves 1.4 s, and dlvr takes 4.5. These are the seconds of two loads on eight cores:

| step | seconds |
|---|---|
| Python starts, and imports dlvr and yt | 1.0 |
| yt opens the file, and builds its index of 10,200 grids | 0.9, 1.0 |
| Reading and pasting the cells | 0.6, 0.9 |
| Sending the leaves, until they are saved | 1.0, 1.7 |
| One collection of Python's garbage | 0.4 |

**yt's start and its index alone take 1.9 s, so the goal cannot be met through yt.** It would take a reader of our own for each code's format.

Python's collector had spent a third of yt's time on searching the index for garbage, and a second more on freeing it at the end. The loader now collects rarely, and the command does not free the index.
Three loads in turn took 8.2, 7.8 and 6.3 s before, and 5.9, 5.6 and 4.7 s after. The later build also had other changes to the loading of blocks, so yt alone is the cleaner figure: 3.5 s to start and open the file with the collector, and 2.1 to 2.4 s without.

## The choices

**Reading.** yt's `all_data()` leaves out covered cells, and then needs their coordinates to place the rest. A collection of grids gives whole grids, in the files' order and as fast: 0.43 s against 0.50 s.
Each grid is copied into the node of its own tier, whether that is a leaf or a branch. Afterwards the branches' cells are repeated wherever a child has none. So no order among levels is needed, and no process waits for another.

**Margins.** A leaf's margin comes from the 26 blocks of its tier around it. Each of those is a leaf, a branch with means, or a repeated part of a coarser leaf. Since every tier's voxel is stored or derived in exactly one way, seams agree bit for bit.
The margin and every edge are multiples of 8, so the copy takes eight voxels as one item, and a batch of leaves is a single `take`. That gives about 1 GB/s.

**Through the gateways, or straight to the holders.** The plan was to hand the leaves' own voxels to the program's sender, since a leaf of 16³ is eight times as large with its margin. A profile of the gateways showed that cutting levels, summaries and seams lead their time, and the sender would have to do those too. The checksum and the copies were about a fifth.
So the loader uses HTTP, needs no program beside it, and has one path. The price is the link: about 32 bytes for each voxel with an edge of 16, and 14 with 32. The sender takes refined sources all the same, for `dlvr synth`.

Calls of 256 leaves in place of 64 took the catalog from 6.7 to 3.7 s for that output, of which 2 to 4 s was idling. A call rewrites each page of 128 blocks that it meets, so calls now end where pages do.

**The edge** is the one with the least cost, at a leaf's voxels plus 4,096 for each leaf. That constant is a guess. It stays within 32³ voxels unless there would be over 65,536 leaves.

**A refusal should leave no dataset.** Values that float32 cannot hold, or gaps, show only on reading. So the last output is read before anything is created, though that is a serial step of about 3 s.

**Curved grids** use the resampling by rings, leaf by leaf, with all fields stacked so that they share the geometry. A block is split if it meets a cell that is smaller than its voxels. Counting the narrowing of cells at the poles would have refined the whole axis, so it does not count.
At the grid's edge [the uniform loader refuses](small-spherical-cells.md#the-grids-own-edge) above 1%. This one cannot, in the middle of a series, but it knows from yt's units which fields are densities. So it dilutes those, and says so.

## What failed

Geometry costs by a box's area, so resampling 64³ neighbours together should have been several times faster than leaves of 16³. For a real star of 2,304 leaves it took 42 s in place of 19, or 66 s without halving the boxes.
Each tier of a logarithmic grid is a hollow shell about the origin, so an aligned group is mostly space that belongs to other tiers. I took the change out again.

## What only real outputs showed

The tests' own plotfiles loaded rightly. Then came runs of Athena++ (a five-level blast, and a star on logarithmic radii) and of Castro (ratios 2 and 4 in three dimensions, r and z, and r and θ).

- The program refused any folder before Python saw it. The tests had given it two arrays, which hands over at once.
- yt 4.1 cannot decide whether a recent Castro's plotfile is Castro's or any AMReX code's.
- yt 4.1 gives no grids for Athena++'s logarithmic radii. The loader opens the file again with the index of plain blocks, and takes the edges from the file.
- yt 4.1 takes a plotfile in r and θ for one in r alone, and moves its fine grids' edges. The mass was 1.6% too high in silence. The loader's own check could not see that, since it compares the voxels with the same misplaced cells. Placed by their indices, the grids give 0.7972 for Castro's own 0.7976.

## Bytes for each cell

Ten nested levels of 32³ cells take 22 bytes for each cell and copy, where the goal is 12. Each level's refined middle lies across eight blocks, which must all be split, so seven eighths of the voxels repeat a coarser cell. The least edge is 16, so the loader has no better tree.
The tiles' coding has no notion of repeated cells. The packs' tables show what one could save:

| level | 0 | 1 | 2 | 3 | tables |
|---|---|---|---|---|---|
| bytes for each real cell | 15.8 | 4.8 | 1.2 | 0.4 | 0.1 |

Level 1 of a repeated leaf is exactly the real cells, with their border. So a perfect code would bring level 0 down to about those 4.8 bytes, and the sum to 11.3, before the borders that meet finer cells.
That would just reach the goal, at the price of a second path through the decoder that every frame uses. We did not build it, since the blast, whose levels are thicker, takes 4.2 bytes.
