# Drawing any box: parts and refined leaves

## The problem

[One index](index-of-boxes.md) could name parts of blocks and leaves of any tier, but a frame could only rank and draw whole blocks of a dense grid. A task was one box of tier 0.
Close views of large blocks needed parts. Refined meshes needed overviews of 100,000 leaves in 12 tiers, and zooms down to sides of 2³⁰ voxels.

All times here were taken on a shared, busy machine with AVX2.

## What a task is

The plan had been to split each piece until it has one tier. But a mesh that follows a shock changes tier all along it, so we counted first.
`trees_bench` ranks and covers a star of 99,996 leaves of 32³ in 12 tiers, for 48 holders. An overview of 1024² pixels lists 68,554 of them.

| a task draws | tasks for that overview | milliseconds to cover it |
|---|---|---|
| one leaf | 68,554 | not built |
| a run of one tier, within a subtree that shares its holders | 4,353 | not built: these are the next row's scenes |
| such a subtree, whatever its tiers | 1,647 | 4.8 |
| any run of the depth order that has the same holders (chosen) | 464 | 2.1 |

So a task has a list of scenes, and its holder blends them. That also serves a piece in which some blocks are whole and others in parts. The ray caster did not change: a part is a block of a geometry with half the edge.

The last row has a price. Its pieces are not boxes, so they cannot share the packing margin by their parts of a ray's way, and each gets an even share instead.
In a deep zoom that rule had little to give anyway, since the leaves in view are a millionth of the way. We did not measure the bytes that it costs in a shallow tree.

Holders could have looked leaves up in the tree. But then a frame would depend on a holder having the right tree, and on parsing it in time. A task carries its ids instead, at three bytes beside each eight-byte fingerprint.

## Ranking

The survey walks tier 0 as before, without branches, and then descends in double precision into the blocks that are split or in parts. Floats cannot follow one ray down twenty tiers, so each leaf gets the ray anew, from its own corner.
The tree that it descends is a pruned copy, made with the looks of a transfer function. That spares clear branches, and makes finding a neighbour one descent.

| view of the star | leaves listed | ms to rank | the first time, with the looks | ms to order by depth and sum |
|---|---|---|---|---|
| overview | 68,554 | 40 | 121 | 16 |
| 16 times nearer | 69,480 | 47 | 129 | 16 |
| 256 times nearer | 28,414 | 33 | 141 | 6 |
| a uniform overview, to compare | 32,751 | 13 | 33 | 7 |

The profile is flat. We had expected most leaves of an overview to fall between the pixels, but two thirds do not: this star has about as many leaves in each tier, and only the last few tiers are smaller than a pixel.

Uniform rankings gave the same list length and summed error before and after. Ten views of 32,768 blocks took 985 million instructions before, and 1,053 with faces computed in place of a table.
Projecting both coordinates of a corner at once brought that to 1,001, and the times no longer differ.

## The main job on a mesh

The goal was a headline of 40 dB on 100,000 leaves in 12 tiers. This first version missed it, and [frames of a mesh](frames-of-a-mesh.md) tells what came next. Each row is one run of `dlvr bench --synth star --users 8 --rate 2 --seed 4`, from a cold start, on leaves of 16³.
Holders were slowed by 3 to 8, on links of 100 Mbit/s with a round trip of 20 ms. No frame was late or broke a promise.

| leaves | holders, cores | settled requests | headline, dB | median, dB | under 30 dB | refused | first picture, median | core-ms a frame: gateways, holders |
|---|---|---|---|---|---|---|---|---|
| 20,000 | 9, 3 | 50 | 28.5 | 46.0 | 4% | 0 | 201 ms | 131, 473 |
| 99,996 | 24, 8 | 80 | 12.5 | 48.0 | 15% | 1 | 694 ms | 400, 1,227 |

The machine's load was about 160 on 32 cores at the end of the second run, so it may be unfair. But its cause is plain. Nine of its eleven delivered frames under 30 dB listed over 45,000 leaves, and all but one of the eleven ended at level 3 with 64² rays.
Their first pictures took 0.7 to 1.9 s, which left no time for a better pass. In the first run, the two worst frames were asked for in the first second.

Every pass still names every listed leaf, in its tasks and in the manifest, and with more rays holders fetch each as a brick of its own. We did not profile that run.
The next steps would be coarse regions for subtrees, which a holder would keep decoded as one item, and tasks that name a run of ids and the timestep's content in place of each leaf's fingerprint.

The planner also counts what leaves take to read. We did not measure that change by itself.

## Which blocks go in parts

A fixed number of pixels would put thousands of blocks in parts at a middle distance or in a large picture, where there are already more blocks than holders. So a block must also have 1/256 of all blocks' pixels, which bounds the extra rows at 1,792.
Blocks under 128³ stay whole, since they have no cache of parts and are quick to draw. Neither number was tuned.

A part has no summary of its own. It takes the eight patches of its block's map that it covers, and the survey corrects that where it has enough rays.

The rival lets parts share their block's work, but keep its score and so its level. It is the commit "Let a block's parts share its work, and keep its level", which the next one reverts.
We compared them with `dlvr simulate --block 256 --grid 4 --holders 48 --gateways 3 --slowdown 4:40 --users 16 --rate 4 --runs 4 --seed 71`.

| ranking | headline for each seed, dB | mean | mean of the medians |
|---|---|---|---|
| whole blocks | 32.8, 35.6, 33.4, 35.9 | 34.4 | 44.9 |
| parts with their block's score | 32.4, 36.9, 33.5, 36.3 | 34.8 | 46.1 |
| parts with their own (chosen) | 33.7, 37.9, 35.0, 37.4 | 36.0 | 46.5 |

The simulator has no cache of parts, so this is what ranking gains by itself. It also takes the ranking's estimates for the truth, which flatters the last row.

## What went wrong

**Tiers disagreed about a ray in a face.** One of 480 random frames of random trees was off by 53 levels. Its camera lay on a leaf's face, give or take rounding, and a column of rays ran in that face.
Each caster moves a distant origin to zero by its own voxels, so the fine tiers moved it and the coarse ones did not. They then rounded the eye to different sides. The gateway now moves the view once, by the finest tier.

**Dense deep zooms fell to double precision.** The rule for floats bounds an error that adds up along the longest ray, and took that to be the whole volume. Nine tiers down, a dense view took 12 s of processor time, where a faint one took 0.5.
Half of the margin now goes evenly to the leaves on a ray. Giving each tier its own extent would be several times tighter again, but needs a number for each tier in every task. The choice of which bits to read still goes by the whole volume, which only reads more than it needs.

**Sketches read leaves that no ray met.** A leaf is listed if any pixel's ray meets it, and a sketch has as few as a 256th of those rays. Holders now test each leaf against the task's rays first.
A warm sketch of 20,000 leaves of 16³ at 64² rays fell from about 0.28 s of processor time to 0.08. The two runs also differed in the layout of tiles.
Leaving those leaves out of the task would have saved bytes too, but an event must name only work that was really sent.

**A dataset with an axis of one voxel is slow when deep.** That axis is never refined, and steps follow the finest spacing, so a ray across tier 12 takes 4,096 steps in one voxel. The picture's definition asks for that, and the ranking expects the cost.
