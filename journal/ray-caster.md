# The ray caster

The picture's quality follows the steps that holders can take, so this is where speed pays most directly. This page is
about the first ray caster, whose passes [beams.md](beams.md) builds on. Times here are CPU milliseconds for a whole 1024² frame of the 1024³ supernova in blocks of 32,
scaled up from a fixed sample of its scenes (one in 37 at level 0).

The machine was shared, and one binary's time moved by a factor of two from minute to minute. The first comparisons, run one
after the other, showed only that. After that each variant was built as a shared library, and all were timed in turn on each
scene by a throwaway program, which resolves about 3%. Compare only figures within one row. Variants without a commit were
switches in that program's builds, and were not kept.

## The shape of the loop

The usual loop takes one packet through the scene, block after block. Holders' scenes suit it badly: at level 3 a block is
four steps deep, many are left out, and neighbours differ in level and brick. I took blocks one at a time instead, front to back,
and split the work into flat passes over lists. A left-out block then costs nothing, and one code serves every kind of scene.
Marching across faces inside one loop would take 3.7 samples a block at level 3, against the 4.6 counted here. That seemed too
little for a second traversal, and I did not build it.

The first version (09e3f19) planned 16 steps of one packet at a time, so at level 3 three quarters of the lanes were idle, and
crossing and planning took 43% of the time. 0636597 plans the stations of 16 packets as one list. With the changes below:

| first version → now | overview, shells | overview, opaque | overview, fog | zoom, shells | zoom, opaque | zoom, fog |
|---|---|---|---|---|---|---|
| level 0 | 818 → 500 | 369 → 212 | 5449 → 3220 | 1150 → 940 | 817 → 644 | 4099 → 3470 |
| level 1 | 476 → 306 | 210 → 144 | 2134 → 1662 | 613 → 405 | 419 → 320 | 1684 → 1388 |
| level 3 | 170 → 97 | 84 → 49 | 578 → 496 | 418 → 261 | 228 → 142 | 707 → 519 |

The first version is given here with its lambdas inlined. As committed, g++ called the sampler's body once a station.

## Sampling

| cycles for 16 samples, from cache | |
|---|---|
| eight gathers (from one gather's measured 12.7) | about 100 |
| 64-bit loads, lane by lane | 52 |
| a 4×4×4 window, even and odd planes in two tables (09e3f19) | 29 |
| a 4×4×3 window, with a fourth plane only where needed | 26 |

Windows serve nearly all samples where rays are under half a voxel apart: zooms, inside views, and every coarse level. Giving AVX2
windows too, and replacing Highway's AVX2 `Compress`, took a zoom on shells from 3293 to 2387 (e546110). A 6×6×8 window for level-0
overviews would need 36 loads, and by my count save 8% there. I did not build it.

**A wrong guess.** The sampler is one chain of about 90 cycles, so I expected interleaving to double its speed. One, two, three and
four stations at a time gave 928, 917, 943 and 937 on a zoom on shells. The processor already overlaps the turns, and the loop is bound
by its number of instructions. clang 19 gave 1063.

## Cold memory

In a level-0 overview a cache line serves fewer than one station, and misses were a third of the time.

| overview, shells | |
|---|---|
| no prefetching | 791 |
| prefetch the batch's own voxels, a pass ahead | 770 |
| prefetch what the next stripe will need | 738 |
| prefetch instructions over the whole brick | 620 |
| **plain loads over the whole brick, when it is first met** | **514** |
| drawn a second time, for scale | 481 |

Plain loads did nothing for regions' bricks, so only a block's own brick gets them (459f9f2). Prefetching for the next stripe stays, as it
gives zooms 5%.

## Skipping

| cell, zoom on shells | stations at level 0 | level 0 | level 3 | making every level-0 brick |
|---|---|---|---|---|
| 4³ | 31.0 M | 907 | 283 | 1191 |
| 2³ | 25.6 M | 884 | 251 | 2331 |
| 1³ | 21.1 M | 1090 | 229 | 10706 |

Only 10.3 M of those steps have any opacity, and I expected finer cells to close most of the gap. They do not, because runs of tinted steps are
short and each needs a clear station at both ends. Level 0 keeps 4³, and small coarse bricks get 2³.

## The transfer function

Tables of running integrals need 1,024 bins an octave for thin shells (tens of kilobytes, cold on every burst) and eight gathers a step. Their
differences also cancel where the data is smooth. Running integrals as polynomials in registers avoid the gathers, but by my estimate lose 3e-3 of a shell's
peak opacity to the same cancellation. I built neither. The kernel instead takes one piece at a time, with its coefficients in registers, over the steps that
reach it. The mean is a closed form with no subtraction of large sums, and the same code serves every CPU target.

The price is a cost for each piece reached: 1.1 a step in fog, 1.8 on shells, and 5.1 for a 256-point colour map, which takes 2.3 times as long as fog.
Shading both flanks of a shell in one pass, as cubics, brought shells to 1.05.

## Precision

Rays are set up in double precision and rebased to the scene, so floats suffice for far cameras. Three things still needed care.

- A ray that grazes a face must cross it at the same time in both scenes, so its start is kept as two floats.
- Values such as 1000 + 0.0001x lose their digits when interpolated, so the kernel subtracts a centre first.
- Shells a thousandth of their value wide failed the test at 0.34 to 0.95 of a level, against its limit of 0.3. A float's position is off by 1e-5 voxels, and
  that matters when a sample lands inside such a shell. A whole double-precision path for those functions would slow every step down. 6a097ba redoes
  only the steps that end near such a slope. Shells from 1e-2 to 1e-10 wide now pass, and so did 140 seeds of random scenes.

## Tried, and not worth their code

| | change in time |
|---|---|
| batches of 32 or 48 stations, not 64 | +2%, +1% |
| narrowing a block's columns to each stripe | −2% at level 0, none at coarser levels |
| a shorter series for steps whose value hardly changes | −7% on a level-0 zoom in fog, −2% or less on shells and layers |
| g++'s scheduling before register allocation | +2% to +8% |
| `-mtune=znver3 -mno-vzeroupper` | 0 to +4% |

## Threads

The aim was 13 times one thread's speed on sixteen. Idle virtual machines give 8 to 15, and mostly about 11. I looked for a serial part or an uneven
share. But sixteen threads that each draw a whole frame do no better, and mostly worse, as they wait for the slowest core. The machines report no
hyperthreads, and probably hide them. A busy machine flatters the ratio, since the single thread is slowed too: earlier figures of 10 to 14 were taken so.

## What was left

[beams.md](beams.md) takes this up.

Sampling is 45% of a level-0 zoom. At level 3, crossing and planning are 30%, and packets of 8×8 rays could share them. Rays are aimed again for every
scene, which is 7% at level 0.

## Jagged transfer functions

A comb of 1,024 points cost 30 to 280 times one of 102. Two things multiplied. Its slopes are under 2% wide, so every step
that ended on one was done again in double precision. And that exact step walked through every point between its ends.

- The exact mean now comes from a tree of the slopes' integrals. Running sums would be simpler, but opacities span 18
  decades, and a faint slope would lose its digits behind a dense one.
- A sample's rounding moves a step's mean by the rounding over the step's whole change of value. So only steps that
  change little are done again.

On six holders a frame of 1,024 points now takes 0.8 s of processor, against 0.11 s for 102. One case is still worse than
linear: level 3 of a nearly uniform volume, where most steps change little, counted 17 times the effort. The exact step
has a fixed price, so that ratio cannot grow further.

The score took 1.15 slopes for every step, and so expected a comb to cost what fog does: 20 to 40 times too little. It now
counts the slopes in each band of a block's values, times the share of cells that straddle that band. For combs of 32 to
1,024 points its estimate is within a factor of 1.6 of the count at levels 0 and 3.

## The foot of a steep ramp

[The audit](audit.md) found pixels up to 11 off under a ramp to an opacity of 10⁵ or more. Each lay within the reference's range over a thousandth of a pixel, and the
tests accepted any value between a jump's sides. The definition accepts only a side, so those pixels were wrong.

Slopes over 2% wide had been exempt from exact steps. But a step that reaches a distance `d` into a ramp has an opacity that grows as `d²`, so its alpha is off by up to
`0.74 ε / d` for a sample that is off by `ε`, however wide the ramp is. The first hundredth of any steep ramp is a thin slope. It now counts as one, if the ramp would reach a depth of 200 a step.
The benchmark's shells reach 27, at level 3.

| wrong pixels of 160,000, under a spike 6% wide | 10³ | 10⁵ | 10⁶ | 10⁹ |
|---|---|---|---|---|
| before | 0 | 7 | 9 | 18, by up to 83 |
| now | 0 | 0 | 0 | 0 |

Those counts are before the allowance for jumps. Treating the whole ramp as delicate was not built: it would redo a step of every ray, at the cost of 150. Rays that are
already opaque no longer get exact steps.

**Two wrong guesses** about a last pixel at 0.36, where data rose from a plateau of zeros. I widened the foot, and then its margin. Both are needed by the formula above, and neither
was the cause. The ramp had not been marked at all, since I had bounded the gradient by the step's change of value, and at a plateau's edge it is far greater.

## Subnormal points

A piece keeps the reciprocal of its width, which overflowed below 3·10⁻³⁹, and a sample of 10⁻⁴² has three digits. Scaling all values by a power of two cannot work, since one brick may hold 10⁻⁴²
and 10³⁸. Instead such a piece is right for a step that rests at its start or crosses it whole, and zero always starts one. Other steps that end there are redone in double precision, but
only in a brick that has tiny voxels. So a logarithmic scale from 10⁻¹⁰⁰ over empty space costs nothing.

The new test found a third fault, among ordinary values. Data that rested exactly on a point, less than one float before the next point, took the mean colour of that gap.
