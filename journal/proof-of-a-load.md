# Every load proves itself

## The problem

Loads exited with 0 and had from 5% to nine times the file's mass. Only curved grids were checked at all, and that check compared the voxels with the resampler's own sums. So it shared the resampler's sliver of a box, yt's wrong masks and the ghost zones.

## What the voxels are compared with

| option | result |
|---|---|
| yt's own sum over `all_data()` | Not built. It has the masks and the places that were wrong, so it would pass the bad loads and refuse the mended ones. It also reads the file again. |
| All cells, less the parts that finer grids cover | Not built. It needs no mask, but covered cells may hold 1e40, and the difference then has no digits left. |
| **The cells whose centres lie in no finer grid, by the file's own corners** | The load works in whole numbers of each level's cells, and the proof in the file's lengths. A Cartesian load's values are summed as they are read, so nothing is read twice. |

The two still share what yt reads: the values and the corners. They also share the search for boxes that meet, but a fault in that shows as a volume that is not the domain's. Stretched grids have no whole numbers, so there both masks go by the lengths.

Corners in float32 make the proof's volumes less exact than the load's. So each grid adds a doubt, in proportion to how far its corners lie from its level's cells. A Cartesian load may miss by 1e-5 besides.

A box may cut curved cells. Rings would have shared the load's method, and a quadrature along them converges badly where a face grazes a ring. Instead, the cut cells are halved, the heaviest first, until 32,768 or more pieces are left, and those are sampled at random.
The load is allowed three standard errors besides its 1%. With 16,384 pieces and 16 samples, that came to 1.3% for a slab a thousandth as thick as it was wide, so both were doubled.

A particle whose kernel may cross a face of the user's box counts half, with as much doubt. Over the whole domain there is none.

## Making ordinary shapes pass

A voxel at a curved grid's edge counts whole or not at all. The loader had diluted densities when that cost over 1%, which gave up the volume, and only in some outputs of a series.

| option | result |
|---|---|
| Dither the edge, so that the volume comes out | Not built. It would fray every surface, and change the loads that were right. |
| Split further whenever the proof fails | Not built. The tree would depend on the values, and fields that are loaded apart could not be combined. |
| **Split the leaves at the edge by the geometry alone** | Grids with a dozen cells across them mostly keep their trees. |

The errors of the mass, with at least so many voxels across the grid, along its outer radius and along its inner one:

| grid | 6, 15 and 6 | leaves | 12, 30 and 10 | leaves |
|---|---|---|---|---|
| a disc of two cells, 0.06 radians thick | +0.94% | 4,488 | +0.01% | 15,016 |
| a wedge of two cells | −0.51% | 708 | −0.08% | 2,080 |
| a cylinder with a hole, and a density of r⁻⁴ | +1.09% | 177 | +0.53% | 345 |
| a tube 35 times as long as it is wide | +0.08% | 256 | −0.06% | 2,048 |
| the worst of twelve others | +0.40% | | +0.40% | |

The loader takes 12, 24 and 16. That is [too few](bugs/wedge-along-a-diagonal-is-refused.md) for a face that runs along the voxels' rows or diagonals, whose errors do not cancel. Such a face is split until its stairs lie within 0.3% of the grid's thickness from it.
A cylinder's flat faces could need 170 voxels between them for that, so the voxels' size is chosen to end on them instead.

## Particles

Turning off yt's normalisation mends a ball, but gave a star 1,600 times its mass. So the loader spreads the particles itself, with NumPy, and scales each kernel by the sum of its own samples. Both then have their mass to 1e-8.
Half a million particles on 256³ voxels take 4.8 s, where yt took 4.5 s.

## What it cost

The two runs of `bench/meshes.py`, with three of the blast's outputs. The release and this loader took turns, on three cores that they shared with the cluster, on a busy machine:

| run | before, in seconds | after |
|---|---|---|
| blast, five fields | 27.4, 27.7, 30.1 | 31.2, 25.7, 28.3 |
| core, ten levels | 2.0, 2.3, 2.0 | 2.3, 2.8, 2.3 |

The later figures include the other changes to the loader of that time.

A thin curved grid with under twelve cells across it takes more leaves than before, and a tester, a model, saw about twice the time. `from_yt` sums a Cartesian mesh's cells in a pass of their own.

## Real outputs

Against each code's own sum of the mass:

| code | runs | worst error |
|---|---|---|
| Athena++, Cartesian, with and without ghost zones | 4, in one to three dimensions, refined or stretched | 3e-6, which is its sum's printed precision |
| Athena++, cylindrical and spherical, likewise | 7: discs, wedges and stars | 0.19% |
| Castro, Cartesian, with ratios of 2 and 4 | 2 | 5e-11 |
| Castro in r and z | 2 | 0.34% |

Castro refuses ratios that differ by axis, so those were tried only on files that the tests write.
Of 360 random discs, stars and wedges with densities down to r⁻⁴, the worst was 0.96% off. Of 120 random boxes that cut a curved grid, five refined loads were refused.

## What went wrong

- The first smoothing worked on every test's particles, and refused every real snapshot: yt's fluid `gas` has no positions of its own. The case passed, since it accepts a refusal.
- One test of a plotfile with an offset spoilt the gradients of later tests. That was [a bug](bugs/plotfile-off-index-zero.md), and no flaw of the test.
- The proof showed that averaging [filled voids](bugs/averaging-fills-voids.md), which had been taken for the meaning of a mean.

## What it cannot see

Values or corners that yt misreads. Deposits that are means, or that a user has added, have no sum that the loader knows. Plain arrays' edges that are guessed from centres: the arithmetic centres of logarithmic shells are a geometric series too, and nothing tells the two apart.
