# Storing trees and their leaves

## The problem

A uniform block's id tells where it lies. A leaf's id tells nothing without its timestep's tree, and each timestep has another. Holders need a leaf's box to read it, since tiles are laid out and checksummed by their place.
Gateways need the tree to size a timestep's pages. And the tree must be as durable as the leaves: after a loss of the catalog, leaves without their tree are voxels with no place.

## How a holder knows a leaf

| option | verdict |
|---|---|
| It keeps each tree parsed, and looks leaves up | No. A parsed tree takes up to 5.4 MB, so a long series would not fit, and one damaged file would make all its packs unreadable. |
| Each pack has the whole tree | No. That is up to 37 kB, and a pack may hold one leaf of 20 kB. |
| Each pack has its leaves' boxes, and the tree's digest | Chosen. It costs 16 bytes a leaf, and reading needs nothing else. |

Calls that make or check leaves carry the whole tree, packed into their geometry, because seams need a leaf's neighbours and not only its box. So the port was mostly a change of type, from `Geometry` to `BlockTree`.
The old `from_wire` refuses a geometry with splits. Code that we forgot to port therefore fails with a clear message, and never takes leaf 9 for block 9.
The other direction is not guarded, since a `Geometry` converts to a tree silently. Slices and reductions first asked for spare copies that way, and no holder confirmed one. That failed safely, and we found it only by searching the callers.

## How the tree outlasts the catalog

| option | verdict |
|---|---|
| Rebuild it from the packs' boxes | Not enough. A timestep that is half loaded, or that has lost a leaf, would lose its tree and thereby the ids of the rest. |
| Send it as descriptions are sent, to all holders at each change of the directory | No. Each tree would be a change of the directory, which every gateway and holder compares in full. |
| A holder syncs the tree before any leaf that comes with it | Chosen. Uploads, repair, drains and copies all end in one `Store::put`, so none of them needed a rule. |

That leaves the tree with no leaves yet. Saving it waits for holders in three groups, and audits give it to holders that join later. Audits also replace a note that the scrub has found damaged.

Holders get a tree only after it is on record, and a loader's grant names its digest. So a tree on a holder is a receipt: if the catalog lacks it, the catalog has gone back, and the dataset is sealed.
Two trees for one timestep can arise only if an operator passes old images off as a power cut. The recovery then serves neither until it is told which to prefer.

In the catalog the tree's key is the prefix of its pages' keys. It is thus loaded before them, and watched, backed up and deleted with them, with no new code. A watch can still bring a page while the tree is being loaded, so the replica keeps such pages aside.

We meant to raise the catalog's format to keep older gateways out. But the revision of that key also tells when a cluster was upgraded. A refined dataset's record has its `cluster_edge` in another field instead, and older releases refuse a record without one.
That covers notes and back-ups too, and costs clusters without refined datasets nothing.

**A wrong guess.** At first a holder stopped listing a note that it had once failed to read, and a recovery asked only those that listed it. A test that put a good note back then waited for ever.
Now only damage ends the listing, and a recovery also asks every holder of a leaf.

## Placement

Aligned runs of ids are the simplest cubes, but each split shifts the ids by seven, so nearly every family of eight would be cut in two. A cube is instead made of the largest subtrees of at most `edge³` leaves that begin within one aligned run.
That is still a run of ids, needs no table, and is found by a short walk up the tree. The edge is chosen for each tree, so that each holder gets about four cubes or more. It is at most 6 for leaves of 32³, and 8 for 16³.

## Overviews from a cold disk

An overview of a deep mesh reads a coarse level of tens of thousands of leaves. Uniform datasets have regions for that. A region is one dense array, though, and a group of leaves has holes where finer ones lie.
Regions would need masks or would cover only the unsplit groups, and they would be one more cache to place and to mend. We did not build them.

Instead a pack of leaves is laid out level by level, and a read of a small level brings the 128 kB around it. That takes no more space, and is there as soon as the leaves are.
`cold_leaves_bench` reads one level of 4,096 leaves of noise in random order, with the page cache dropped. These are single runs on a busy machine with a virtual disk, so trust the waits more than the times.

| leaves, level | waits for the disk, by item | by level | µs a leaf, by item | by level |
|---|---|---|---|---|
| 16³, 3 | 4,099 | 11 | 143 | 12 |
| 16³, 2 | 4,100 | 21 | 148 | 14 |
| 16³, 1 | 4,132 | 92 | 148 | 22 |
| 32³, 3 | 4,107 | 69 | 152 | 12 |
| 32³, 2 | 4,127 | 127 | 150 | 16 |
| 32³, 1, which is too large to be read ahead | 4,149 | 4,099 | 167 | 122 |

A read from the page cache took 7 to 14 µs with either layout, so a cold one is now near that. The price is that a whole leaf lies in four places, so scrubbing one, or copying it alone, takes up to three more seeks.
What regions would still save is the processor's time for each leaf, which was 9 to 20 µs on a holder at level 3.

## At full size

A mesh of 106,352 leaves of 16³ in 12 tiers lay on six holders. The whole cluster and its loader shared three busy cores, and the voxels compressed unusually well. Each figure is from one run, with packs still laid out by item.

| step | seconds |
|---|---|
| Saving the tree | 0.07 |
| Uploading the leaves through the gateway, from Python | 82 |
| Repairing a wiped holder's 75,103 copies, after a grace of 5 s | 10 |
| Recovering from a wiped catalog | 40 |
| `dlvr dataset copy` | 43 |

## What is not covered

The recovery's model test has no trees. Their rules are tested on real clusters, in `test_keeping_leaves.py`.
If every note of a tree is damaged and the catalog is lost too, the recovery says so and keeps the leaves, but it does not rebuild the tree from their boxes.
