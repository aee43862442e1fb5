# Bringing a cold block near its roofline

## The problem

In an overview of 8192³, rays lie nine voxels apart, so a block of 17 million voxels gets about 300,000 samples. Yet it took 18 ms of a core for thin shells and 40 for fog, and only a sixth to a quarter of that was marching.
The rest made a brick of floats, and measured its cells of 4³. A beam of such rays is 30 voxels wide, which is more than one look-up of those cells can answer for. So they were measured, and then never let a step be skipped.

The aim was a quarter of the time. `cold_bricks_bench` now goes through the holder's own store, reader and renderer, so that the index and the checksums count too. All figures are of one core of an AMD EPYC with AVX2, on a machine that other programs kept full.

## The roofline

With 4 bits, fog reads 2.6 MB. Decoding takes 0.3 ns a voxel, which is 5 ms, and reading and checking take 1.5. Marching from the cache would take about 1.4: that is twice level 1's time, which has half the samples and fits there.
So about 8 ms is the limit with this code for tiles, and going through memory once each way at 8 GB/s adds 4 to it.

## What each change gained

Milliseconds for a block at level 0. The first row is the earlier program in two runs. The others are the best of three runs in turn, with each change added to those above. Runs differed by up to a half.

| change | shells | fog |
|---|---|---|
| Before, with the bits that the old layout needed | 18.3, 21.4 | 36.4, 42.5 |
| 4 bits, decoded to floats, with fine cells | 12.0 | 28.7 |
| Cells of 16³ from the tiles' index, and fine ones only for close rays | 7.3 | 23.3 |
| Half-words | 5.1 | 13.6 |
| A copy that bypasses the caches | 4.3 | 12.8 |
| Single loads in place of gathers | 4.0 | 11.7 |
| A radix sort of the index, and a quicker crop | 3.9 | 11.4 |

In one run of both programs on cores of their own, shells went from 18.3 to 5.2 and fog from 42.5 to 11.5. At level 1 they went from 4.5 to 0.7, and from 7.3 to 1.6.
**So level 1 is under a quarter, and level 0 is at 0.19 to 0.31.** Fog misses, since its 34 MB still go out to memory and come back.

With every bit, shells take 10.4 ms and fog 47.5. That fog is slower than before, because an unrounded frame now reads all 35 MB, where it used to leave out the bits that could not show.

## The choices

**Half-words, not bytes.** A byte holds 4 bits of mantissa over 16 octaves of one sign. It needs a base for each brick and a way out for the others, and 5 or 6 bits would hardly ever fit. The upper half of a float needs neither.
It widens with one shift, so the samplers are templates over one load, and the rule for doubles, the exact marcher and the checks stay as they were. Bytes were not built. They would save about 2 ms of fog's 11, by estimate.

**A plain array, not a table of tiles.** A table would spare filling the tiles that are left out, but every sampler would need it, and each tile an apron. The fill streams out at little cost, so that was not built.

**Fine cells on demand.** They used to be measured while each row of tiles was still in the cache, which is cheaper than reading the brick again. But then the reader must know how close the rays are, and a kept brick suits only some views.
On demand, they cost a few percent of a close view. The threshold of two voxels between rays is worked out, not fitted: a voxel costs about 0.2 ns to measure, a sample 4, and cells spare about a third of the samples.

**Reads in flight.** Files are opened for random access, so a brick's runs were read one after another. Announcing them all first took 2.5 MB from 4.7 to 2.6 ms on a virtual disk, and twelve runs of 80 KB from 3.1 to 1.4. That was a small test program, not a holder.
More reading threads for a holder of one core were not built. On a spinning disk they would put a seek between a brick's index and its tiles.

## What failed, and wrong guesses

- Prefetching the voxels of a station four or ten ahead gained nothing, [as before](large-bricks.md). Dropping the present prefetch lost nothing either, in this view.
- Bypassing the caches had been tried with floats and had not paid. It pays now for a whole block, but makes level 1 draw in 2.1 ms instead of 0.8, since that brick would have stayed in the cache. So it begins at 8 MB.
- One run had half-words drawing close views 18% slower than floats. With the two cores swapped they were 9% faster. The neighbours on a core matter more than that.

## Where the time is now

In close views on 48 holders, of all the nodes' processor time, sampling spread rays takes 17%, the other samplers 7%, blending 9%, skipping 6% and clearing fresh pages 7.5%. Copying, measuring and decoding bricks take about 6% together.
The first and the fourth wait for memory. The next step would be to draw each slab of tiles while it is in the cache. That needs steps that can cross a slab's faces, and tasks that are not taken stripe by stripe.

## With AVX-512

All of the above was written on a machine without it. On an EPYC of family 26, `tiles_test` finds the same bytes and bits on every target, and `render_test` passes on each.
The decoder works on rows of 16 half-words, so it takes the same time at both widths. The sampler of spread rays still used gathers with AVX-512, and was slower than with AVX2 where rays lie far apart.

Milliseconds of drawing for a block of a supernova of 1024³, with 4 bits. A cell is the least of 15 runs in turn on a busy machine, whose medians were up to two thirds higher (`cold_bricks_bench --blocks 2`).

| loads | layers, 1024² pixels | fog | shells | layers, 128² pixels | fog | shells |
|---|---|---|---|---|---|---|
| AVX2 | 25.7 | 99 | 16.4 | 1.82 | 3.80 | 1.18 |
| AVX-512, gathers | 21.6 | 98 | 15.6 | 2.54 | 4.88 | 1.54 |
| single loads, merged by masks | 20.7 | 86 | 14.1 | 2.13 | 4.20 | 1.32 |
| single loads, blended in halves as with AVX2 (chosen) | 20.6 | 78 | 14.0 | 1.94 | 3.83 | 1.24 |

Fifteen masks do not fit the registers, which is why the halves win. No Intel processor was tried.

## Full detail against OSPRay

The goal was ten times one OSPRay process on the same cores. **It is missed, at 7.5.** On eight cores, overviews were 5.9 to 6.7 times as fast, and zooms 6.7 to 11.3. The earlier 6.7 was of 32 cores of another machine, so this is no measured gain.
Full detail uses every bit, so neither half-words nor the cache of parts help it. The slowest view, fog, takes 7 core-seconds. In a profile of such overviews with 4 bits, 73% of the time went on sampling spread rays.
A block of fog took about 110 ms there, and an eighth of it that fits the caches took 8, so about 40% is waiting for memory. Drawing each slab while it is in the cache remains the next step.
