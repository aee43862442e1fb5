# Checking and showing bits, parts and refined meshes

## The problem

Frames gained three things at once: rounded voxels, blocks listed in parts, and leaves of many tiers. Each changes what "equals the reference" means.
The checker had to know them before any holder drew that way, and without sharing the code that it checks. The viewer had a zoom of at most 10⁴, and took every id for a place in one grid.

## The reference

**Its own tree.** `LeafTree` is a map from a tier and a place to an id, read straight from the digits. It is slower than `BlockTree`, and shares with it only the refusal of malformed digits.
Rounding is likewise three lines of its own. The reference still takes each tier's rays from `VoxelRays`, as the caster does, because a last bit decides which side of a face a ray is on.
So neither side needed a wider tolerance in deep tiers, and none was added.

**One walk for parts and children.** A ray meets a cube's octants in the order of their numbers, XORed with the signs of its direction. That serves a split block and a block in parts alike, with no sorting.

**Where a tier's field comes from.** A leaf's samples reach into its neighbours, whose voxels are means over everything finer.

| option | verdict |
|---|---|
| A dense array for each tier | No. Tier 11 of a grid of 128³ has 2⁵⁴ voxels. |
| Sum the leaves under each voxel when it is sampled | Not built. One coarse voxel can hold a whole deep subtree, and would be summed again by every thread and ray. |
| Keep each split block's sums and shares in double, made from its children, in a cache of the last used | Chosen. `dlvr synth` needs the same for margins, and uses it. It also replaced the verifier's cache of blocks that are read back. |

Since `dlvr synth` and the reference share that code, the tests on random trees load through Python, which works out margins separately.

On a star of 20,000 leaves in 12 tiers, on two shared cores, 500 pixels of an overview took 0.7 s from the formula and 20 s when read back. Judging 15 requests of `dlvr bench` took about 70 s.
The profile is flat, so we left it.

**Which parts must be listed.** The check for unlisted blocks traces each ray once for a view. Doing that by parts would double it for every view, so unlisted parts are traced for each frame, and only in blocks that have other parts listed.

## The first picture was black

The synthetic star has a density of 1/r, with a shell at every halving of the radius. Its first automatic picture was nearly black, and `dlvr verify` gave it 48 dB with a sixteenth of the rays.
Each of its tiers has about as many voxels as the next, so the automatic range suits the core, and the opacity was chosen as if the core filled the volume.

We had not expected that to matter to the benchmark too: its overviews took the same range, and would have scored well at any level. Two things changed.

- The gateway chooses `unit_length` from the values' shares of the volume. The range still counts voxels, so that it includes the core.
- `dlvr bench` takes an overview's range from leaves sampled by volume, and each deep zoom's from that tier's leaves.

## The viewer

**Colours at depth.** No one range and opacity suit scales that are decades apart.

| option | verdict |
|---|---|
| Follow the zoom by itself | No. The same value would change colour during a gesture. |
| Statistics of the box in view | No. The maximum is the core's at every zoom, and it takes two reductions to get percentiles. |
| A button that reads about 64³ voxels of the tier that suits the view, and takes their percentiles | Chosen. It is one call, and weighs by volume. |

**Find peak** fits the colours too, since otherwise it would end on a picture of the distant shells. It took 1.4 s on the star above.

**Where the mesh is fine** paints the split blocks, which are a seventh as many as the leaves, coarse ones first. That took 47 ms. Parts made the overlay's table of shared corners useless, so each box is now projected by itself: 28 ms with the levels of about 10,000 leaves on top.

**Slices** take the finest tier that has a leaf in view and fits the screen. They go finer than that until 32² voxels are in view, since a canvas places edges in single precision.

**Is a frame sharper?** The viewer replaces a picture only by one that is coarser nowhere. Holding bits to that rule would reject level 0 with 8 bits after level 2 with 10, so bits only break ties.
