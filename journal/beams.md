# Beams and boxes

## The problem

With [the first ray caster](ray-caster.md), a floor cost a third of level 0 ([floors.md](floors.md)). On a Zen 3, which has no AVX-512,
floors alone filled the fleet. And the worst frames were close views, whose few cubes only three holders can draw. All three cases
have voxels that are 8 to 100 pixels wide.

The profile was flat. A floor in fog took 83 cycles for 16 samples: 22 to sample, 16 to shade, 14 to blend, 12 to cross blocks, and the
rest in planning and finding ranges. Without AVX-512, sampling was 40%. No single pass could give a factor of two, so neighbouring rays
had to share more of every pass.

## How it was measured

Figures are speed-ups in CPU time, over the four views and four transfer functions of `kernel_bench`. On the shared Zen 5, variants were built
as shared libraries and timed in turn on each scene, which resolves about 3%. The Zen 3 was a quiet machine, with three runs of each
variant. Variants without a commit were compiler switches, and were not kept.

## Options

| option | verdict |
|---|---|
| **Beams**: up to 8 vectors share planning, voxels and the choice of the transfer function's part | built (2886fb0) |
| **Boxes**: rays pass the faces between blocks of one level without starting anew | built (2886fb0) |
| Casting a ray in four, where a bound on the second derivative allows | Not built. By my estimate, kinks at cells' faces alone use the whole margin above 0.05 voxels a pixel, so only the nearest 45 voxels of a view in fog qualify. |
| Each lane running free through its own faces | Not built. It takes 1.4 samples a voxel against 1.6 to 2.0, but lanes drift a step apart and no longer share a cell. |
| Running integrals in tables | Not built, for the first version's reasons. Zen 3's gathers make it worse. |
| 16-bit arithmetic | Not built. Optical depth must be right to about 3e-4, which leaves no bits for the range. |

## What was built

**Boxes.** A face between blocks becomes one more station, at which each lane has its own time. Where a step passes two or three faces, lanes
sort those times for themselves. A floor in fog went from 61 million crossings to 3, and from 282 million samples to 247. A block that the
plan leaves out may lie inside a box only if the brick is clear there, and otherwise the box is halved.

**Polynomials for cells.** A beam narrower than a voxel lies in the eight cells around one voxel. Their eight terms are worked out once, and
each lane picks its own by the three signs of its offset. That is about 30 operations a vector with AVX2, against 80 through a window. It is the
main reason why AVX2 gains most.

**Runs.** Colour is linear over one piece of the transfer function. So a run of steps within one piece keeps two sums in registers, and colours them
once. A wide logarithmic slope is cut into several pieces, and each now covers some of its neighbour's values, so fewer steps need both.

| against the first ray caster | level 3 | level 2 | level 1 | level 0 | close cubes at level 0 |
|---|---|---|---|---|---|
| Zen 5, AVX-512 | 1.5 | 1.2 | 1.05 | 1.07 | 1.4 to 1.5 |
| Zen 5, AVX2 alone | 1.9 | 1.45 | 1.2 | 1.25 | 1.95 |
| Zen 3 (before the last 4% in shading, and prefetching) | 2.0 | 1.65 | 1.3 | 1.05 | 1.5 to 1.7 |

The aim was 2 everywhere in the first and last columns. With AVX-512, floors of an overview on shells or opaque surfaces gain nothing, or lose up to a tenth: they are mostly
boxes' edges, and joining blocks takes a tenth of their time.

## Wrong guesses

- **That the first build would be twice as fast.** By my count of operations it should have been. With AVX2 it was slower than before, because g++ does not flatten
  through functions that are marked `always_inline`, and left the sampler as a call. Plain `inline` under `flatten` mended that.
- **That long chains starved the processor.** Profiles pile up at the ends of the chains, as if they did. But the loop for one piece already runs at three quarters of
  the multipliers' rate, and no way of interleaving helped. Zen 3, median ms for a fixed set of floors:

  | one vector at a time | two | four (kept) | shading and blending in two loops | Estrin's scheme | g++'s early scheduling | a part at a time over the beam (kept) |
  |---|---|---|---|---|---|---|
  | 343 | 335 | 334 | 327 | 331 | 334 | 316 |

- **That boxes which fall apart cost samples.** Leaving blocks out triples the crossings of a zoom on layers, but changes its samples by under 1%. So I built no
  masks for blocks that are left out.

## Tried, and not worth their code

| | change |
|---|---|
| a shorter series for steps whose value hardly changes (2886fb0) | 0 to 3% slower, as it splits runs |
| g++'s early scheduling (removed in cf134e9) | 1 to 2% faster, and it stopped clang-tidy |
| beams chosen at half or 1.5 times the pitch | within 3%, and 7% on close cubes |
| joining no blocks where rays are over 0.2 voxels apart | 5% slower at level 2 |
| prefetching one row or all nine of a window, not four | 2 to 4% slower from cold memory |

## Two wrong pixels

A fault test drew a ray through a block's edge with an opacity of a million. Rounding gave the ray a sliver of 1e-6 voxels, and so a colour that neither side of the
jump has. Dropping short stretches would only move that error to the threshold. Where the opacity is high enough for a length's rounding to show, steps shorter than
1e-4 of their time are now redone in double precision.

That path at first lost the values that a piece covers beyond its start. The fixed seed of the random scenes passed, and 8 of 200 other seeds did not (f879f1a). Run
other seeds after any change to the kernel.

## Sanitizers

Four sizes of beam on four targets took the kernel's compile under ASan and UBSan from 105 s to over six minutes. Neither `-O1` nor dropping the checks of
scopes and pointers was enough alone. Together they take about a minute.

## A second round

The variants were again timed in turn on each stripe, on the busy Zen 5. Two copies of one build then agree to 0.1%. Figures are changes in time
with AVX2, over the 16 views.

Where a beam passes a face over two steps, it had a cut, a whole station and another cut. But a lane that passes the face in the first step
already samples at the whole time in the second cut, and the other way round. So the station between them is needless, and every face now
costs one station, however flat the beam meets it.

| | level 3 | level 2 | level 1 | level 0 | kept |
|---|---|---|---|---|---|
| no whole station between two cuts for one face | −7% | −9% | −7% | | yes |
| g++'s early scheduling, as a pragma that clang does not see | −3.5% | −4.5% | −3% | | yes, though a Zen 3 shows no gain |
| one multiplication fewer in the series, and divisions in a loop of their own | −2% | −1.5% | −0.5% | | yes |
| no window with AVX2, and beams of 16 rays up to a pitch of 2 | 0 | −2% | −4% | −6% | yes |
| no map of cells for a brick that is all tinted | −0.5% | 0 | −0.5% | | yes |
| unrolling the steps that reach several parts | +2% | +1% | | | no |
| one test for resting values in those steps, not one a part | 0 | −0.5% | | | no |
| other limits between the sizes of beam, batches twice as long, shorter legs | within 2% | within 2% | within 2% | | no |
| **all together, on the cosmic web, which was not used for tuning** | −16% | −13% | −13% | −9% | |
| the same with AVX-512 | −12% | −9% | −11% | −2% | |

A Zen 3 with all its cores at work gave −10%, −11%, −6% and −6% on a 256³ supernova. Those are means of three runs that differ by up to a tenth.

I took the steps that reach several parts to be bound by their long chains, since they cost twice as much for each part. Three ways of
interleaving them gave 2%. Only doing less work paid.

**Two errors that hid each other.** The series for the variance of x was fitted for its absolute error, and so was 0.75% off for narrow steps. On a
narrow slope whose colour changes, that came to 0.2 of a level. A fit with less bias failed a test at 0.32, on a slope 1% wide.
There a sample's rounding alone took the whole margin, and the bias had happened to point the other way. The series now starts exactly, and
slopes up to 2% wide get exact steps. The worst error in the ray caster's tests of ordinary views fell from 0.26 to 0.11.

## A third round

Variants ran as separate processes on one core, in turn on each scene, with packing included. Two copies of one build agree to 1 or 2%, since the machine has no
counters of cycles. A profile of real holders with warm caches has the same shape as the benchmark's: decoding tiles is 0.5% of it, packing 4%, and the system 10%.

| change in time with AVX2 | where | gain | kept |
|---|---|---|---|
| Aiming with a series for the reciprocal root, the camera scaled beforehand, and the divisions a column behind | floors of shells and opaque surfaces | −4% (−2% with AVX-512) | yes |
| Pairs of voxels loaded straight into half vectors, 48 instructions for 64 | overviews at levels 0 and 1 | −2% | yes |
| Dropping clear blocks around a box before dividing it, and no division for each row of blocks | the same floors | −0.4% | yes |
| A fused multiply and a blend for masked sums | all | none | no |
| `-O3` | all | 0 to +1% | no |

| together, over the 16 views | level 3 | level 2 | level 1 | level 0 |
|---|---|---|---|---|
| AVX2 | −3% | −4% | −3% | −3% |
| AVX-512 | −3% | −1% | +1% | 0 |

I expected floors to be mostly the costs of rays and pixels. With AVX2, shading is 35% of a floor, sampling 23%, aiming and crossing 10%, and packing 5%. No pass leaves room for much more.
Two larger ideas were counted and not built. A map of single voxels would take about 250 µs a task to make, which is more than it could skip. Bounding each station's 27 voxels first would save about 5% on shells, and nothing in fog.

## What is left

Shading and blending are now 40 to 55% of floors and close views, and are bound by multiplications. On shells, two samples in three still end only clear steps. Bounding a
beam's values before sampling it would save about a sixth there, by my estimate. Every task maps its brick's cells anew, which takes 35 µs for a
region, or about 2% of a floor. Keeping the maps would take an eighth more memory for each transfer function.
