# One index of boxes

## The problem

Two features need boxes that are not blocks of one dense grid. *Parts* are the eighths of a large block, ranked and drawn apart, so that a close view can use more holders.
*Refined datasets* have leaves of many tiers, which change with each timestep. Block ids were offsets into the grid, and about 90 files worked with that directly.
There were three orders by depth, in the planner, the renderer's tests and the score's benchmark, and six loops that turned a task into ids. Each feature would have had to change all of them.

So blocks, parts, regions and leaves became cubes of [one octree](../docs/internals/block-tree.md) first, with no change of behaviour or of any stored format.

## The options

**Where the tree lives.**

| option | verdict |
|---|---|
| Inside `Geometry` | No. A geometry belongs to a dataset and a tree to a timestep. Geometries also travel in every order and lie in every pack, and the ray caster wants a plain one. 373 object files depend on that header. |
| An interface, with a uniform and a refined class | No. Ranking asks several questions of each of 32,768 blocks, and each would be a virtual call. |
| A value: a geometry, and a pointer to the splits that is null if there are none | Chosen. The uniform case is a branch in inline code. |

**How splits are kept.** Eight 4-byte children for each split block, and a 16-byte box for each leaf. That is about 5.4 MB for 262,144 leaves, beside 50 MB of their summaries.
A bit string with rank counts would take about 40 kB, but finding a leaf's box would walk the tree. That form suits storage, which the index leaves open: it reads and writes only digits.

**What names a box.** An id cannot name a part or a region, and a box of voxels does not say how it nests. A `TreeBox` is a place, a depth and a tier. A part and a child fill the same cube, and differ only in the tier.

**Order by depth.** The planner's key was a path down the octree in 64 bits, which holds 21 steps. A deep tree with parts needs 30.

| option | millions of instructions to build six `RankedView`s |
|---|---|
| Before: 64-bit keys from a table for each axis | 296 |
| 128-bit keys, and a comparison sort | 339 |
| A radix sort of the paths, three steps at a time, with no key (chosen) | 314 |
| The same, without a cube root for each block whose result was never read | 289 |

A walk of the whole tree would need no sort, but would cost as much for ten visible leaves as for all. We did not build it. Pieces used to be split by their keys, and are now split by their boxes, with a binary search.

## That nothing changed

`dlvr simulate --trace` printed the same bytes before and after in four scenarios, with grids of 6, 9, 13 and 32 blocks and block edges of 32, 64 and 256. So did 150 random scenarios, which print only their verdict.

The machine was busy, so we counted instructions with callgrind. The program ranked six views of 32,768 blocks, one with a cut and three without perspective, and split each down to pieces of eight.
A hash of all ids, scores, orders and pieces was the same each time.

| millions of instructions | before | first try | now |
|---|---|---|---|
| `Ranker::rank` | 820 | 839 | 804 |
| of which the looks, made once for a transfer function | 175 | 178 | 178 |
| `RankedView`'s constructor | 296 | 339 | 289 |
| `RankedView::split` | 38 | 47 | 25 |

We had guessed that 128-bit keys would be free, and that the general path would do for uniform data. Neither held. The index does cost a little, and the totals fell for other reasons: the cube root above,
a loop for whole blocks of tier 0, and asking only once whether a cut touches a scene that neighbouring blocks share.

The tests hold the index to a plain recursive model on 200 seeded trees. They hold the order to a test of every pair of boxes, which solves for a ray through both. They caught each of eight bugs that we planted.

## What came after

The lists below were the plan for that work. [Drawing any box](drawing-any-box.md) tells what became of the frame path.

A `Geometry` converts to a tree silently, so that uniform callers stay short. **To have the compiler list the callers that pass a geometry where a timestep's tree belongs, make that constructor `explicit`.**
Those that build `BlockTree tree(geometry)` themselves are marked † below, and need only be handed the real one.

## What still assumes a dense grid

This lists all files in `src`, without tests, that turn ids into places, count blocks, or walk the grid. To bring it up to date:

    git grep -lE 'block_at\(|block_id\(|block_count\(|cell_around\(|uniform_geometry\(|task\.blocks|BlockTree tree\(|geometry\S*\.grid\(\)' src

That also finds `bounds_of(grid())`, which is the whole volume and right for any tree. Most uses below are of three kinds:

- **count:** `geometry.block_count()` becomes `tree.leaf_count()`, and then differs between timesteps.
- **place:** `IndexBox::of(geometry.block_at(id))` becomes `tree.leaf(id)`, with `tree.geometry(leaf.tier)` as the geometry.
- **walk:** a loop over a box of blocks becomes `tree.for_each_leaf_in`.

### The frame path

| folder | files | refined datasets must | parts must |
|---|---|---|---|
| `image/score` | `projection`, `walker`, `survey` | give footprints for a `TreeBox`, and walk rays down the tree. Both use one list of faces for each axis. | give footprints for octants. The survey can stay by block. |
| | `ranking`, `looks`, `exact_share`, `workload`, `fewer_rays` | measure each leaf by its own tier. `block_length`, the palette, `SceneLayout`, `ExactShares`, `FewerRaysModel` and `is_on_edge` all use tier 0. | choose which blocks to list in parts, add the part to `RankedBlock`, and share out the block's summary. |
| | `summary` | place. | |
| `gateway/plan`, `gateway/schedule` | `ranked_view`, `cover` | split a piece until it has one tier, since `Piece::tier` is only the finest. `add_layers` counts each run of one tier as a partial image. | make the entry from `leaf.octant(part)`. Order and splitting then work, but a piece of one block may have several entries. |
| | `assign`, `borrowing`, `read_demand`, `dispatcher` | name bricks by `tree.id_of`, and fill a task's levels for one tier. | keep a level for each part: `levels_of` has one for each block. |
| `common/protocol` | `work.h`, `work_wire`, `task_blocks.h` | give a task its tier, and its ids unless holders have the tree. | give a task its depth. `for_each_drawn_block` is the one loop that turns a task into ids, outside the simulator. |
| | `brick_key` †, `copy`, `common/volume/keys.h` | say what a region is. One corner id can begin groups of several tiers, and a group can hold finer leaves. | add the part to the keys of bricks and items. |
| `gateway/frames` | `frame_service`, `loan_desk` | pass the tree, for the log and for loans. | |
| `holder/queue`, `holder/drawing`, `holder/lending` | `job.h`, `fetcher`, `bricks`, `draw_service`, `task_renderer`, `borrower`, `loan` | place, and give the caster the tier's geometry. | draw a part as a block of a geometry with half the edge, as `BlockTree::voxels_of` measures it. Whether the caster takes that is untested. |
| `image/render`, `image/rounding`, `common/tiles` | `stage`, `boxes`, `brick`, `rounding_rule`, `tile_chooser` | nothing but take one tier's geometry, if their numbers hold for sides of 2³⁰. | likewise. |
| `image/composite` | `allowance` | share the packing error among more layers: it counts those of tier 0's grid along a ray. | likewise. |
| `tools/verify` | `reference`, `picture_checks`, `voxel_source`, `cluster_source` | find crossings down the tree, with a level for each leaf and a field for each tier. The reference keeps its own walk on purpose, so that a bug in the index cannot approve itself. | cut crossings at the faces of parts, with a level for each. |
| `tools/sim` | `world`, `summaries`, `sim_gateway`, `sim_holder` | count, place and walk. | look ranks up by part. |
| `web` | `overlay.js` | fetch the tree to outline leaves. | outline parts. |

### Storage and the rest

Parts are only a cache, so of these they touch only `holder/store`, `gateway/placement` and `gateway/repair`, where they need an item, homes and orders as regions have.

| folder | files | refined datasets must |
|---|---|---|
| `common/volume` | `voxels`, `cut_levels`, `level_box` † | place. A `LevelBox` needs a tier. |
| | `far_places`, `geometry` | hold cameras to the finest tier, and decide by that tier whether an origin is distant. |
| `common/protocol` | `seams` † | keep only the neighbours of the leaf's own tier, and count their shared voxels. |
| `common/reduction` | `reduction` | walk, and weigh voxels by their volume. |
| `catalog/records` | `block_table`, `block_writer`, `catalog`, `facts_cache`, `ready_marks`, `summary_files` | store the tree, and count for each timestep. Pages are sized from the dataset's description. |
| `gateway/api`, `gateway/cluster`, `gateway/recovery` | `data_service`, `voxel_routes`, `context`, `recover_blocks` | count, and refuse a block before its tree. Recovery needs the tree from the holders. |
| `gateway/blocks` | `box_reading`, `direct_ingest`, `layouts`, `reading`, `saving` | count, place and walk. `saving` takes a dense box between two ids. |
| `gateway/placement` | `cubes`, `placement`, `region_sets`, `census` | form cubes from runs of ids, which are neighbours in space within a block of tier 0. `make_layout` takes a dense grid. |
| `gateway/repair` | `block_examiner`, `copy_order.h`, `region_orders` | count and walk. |
| `gateway/reduce` | `cube_maker`, `deriving`, `fan_out`, `reducing`, `request`, `result` | count, walk, and give a voxel's tier with its place. Compare fields' trees with `==`. |
| `holder/store` | `answers`, `assembly`, `copier`, `cut_service`, `pack` | count and place. A pack finds an item's box from its id and the geometry, so it needs the tree or the box. |
| `holder/reducing` | `derive_service`, `local_batch`, `block_reducer` | count, place and walk. |
| `tools/ingest`, `tools/source` | `batches`, `comparer`, `progress_line`, `sender`, `source`, `tally` | count, place and walk, if they are to load meshes. |
| `tools/bench`, `tools/cli` | `judge`, `traffic`, `verify_command` | count and place. |
| `tools/cli`, `tools/days`, `tools/formats` | `upload_options`, `days`, `volume_file` | nothing: their grids are uniform by nature. |
| `python/dlvr`, `web` | `pieces.py`, `plane.js` | number leaves depth first, and ask for slices by tier. |

### Traps

- A deep tier's geometry has up to 2⁷⁸ blocks. Its `block_id()`, `block_count()` and `IndexBox::count()` overflow, and so does any number for a voxel of the whole volume, as reductions use for extremes.
- `validate` refuses a geometry with a side over 2²⁰ or too many blocks, and runs on every geometry that arrives in a message. So send tier 0's geometry and the tier.
- `leaf_at` follows the bounds exactly. `LevelBox::meeting` forgives a millionth of a voxel, and is the one to use for a user's coordinates.
