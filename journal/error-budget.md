# Sharing a margin of one level

A pixel may be one 8-bit level from the reference. Three savings spend that margin: drawing in floats, reading fewer bits of each voxel, and rounding partial images.
This page has the bound for each, and their sum. [rounding](rounding.md), [tiles](tiles.md) and [partial-images](partial-images.md) have the options that were tried.

## Single or double precision

The vector kernel works in floats. `src/image/rounding` decides for each block and level whether that is enough, and `exact_marcher.cpp` draws
the other blocks ray by ray in doubles, at 20 to 80 times the cost. The gateway asks the same rule, so admission knows that cost.

A float's sample is off through its position, by a *slip* of up to 10⁻⁷ of the scene's diagonal, and through the rounding of its
voxels' differences. Where all points beside any opacity lie within a factor of two, values are measured from the middle of those, so an offset
costs no digits. A block needs doubles if any row holds among its values. The limit is always a quarter of an 8-bit level.

| cause | what is held to the limit | example |
|---|---|---|
| Range | Floats cannot do the arithmetic at all. | Values or points over 2·10³⁷; slopes, or points of a log scale, under 10⁻³⁰ |
| Thin slopes | The colour, and the opacity along a whole ray, that one rounding of a value changes. On slopes of over 1,000 last bits, the second is [summed for each ray](other-fields.md#thin-shells-took-doubles) instead. | A hard edge; a layer at 1000 ± 0.01, with another at 10 |
| Density | The optical depth of a slip along the ray | An optical depth of over 5,000 across the scene, unless the eye is close to all that it sees |
| Contrast | A sample's error between two neighbouring voxels, times the steepest slope that its step can reach | A clump 10¹⁰ times as dense as the fog around it |
| Length | The rounding of a pixel's sums, at over 8,192 steps across the scene | Very flat cells |
| No data | Any slip at its edge, unless the picture jumps there | A masked volume, cut a hair beside a plane of voxel centres |

The slip counts for less where a hundredth of a pixel moves a sample further than it does, since the picture's definition then allows
either side. So contrast and no data depend on the view:

| the block's samples | when | slip that counts | no data |
|---|---|---|---|
| keep together | The steps of rays along an axis are within 500 slips of a plane of voxel centres (under perspective, only rays within 0.05 radians of it count), or a face or the eye is within 5 slips or 10⁻⁴ voxels. Or neighbouring rays are under 100 slips apart. | all | doubles within 5 slips, and otherwise checked |
| are scattered, near the eye or an axis through it | Within some voxels of those, under perspective. Or anywhere, if the eye is within 5 slips of a plane of centres but not on it. | 1/256 | checked |
| are scattered | Otherwise, as in most frames | none | floats, but checked for parallel rays that lean from the axes |

The first row is a bound. The others, where 1/64 of the differences' rounding counts, rest on [measurement](rounding.md).
Samples on a face or at an eye near a plane have no slip across it, since the kernel *pins* them to a place worked out in doubles.
Exactly on a plane, both paths use the cell inside the face.

A *checked* block is drawn in floats. Its few rays with a sample within two slips of an edge of the data (`doubts-inl.h`) are then drawn again in doubles.
A block is also checked if an eighth of the slip would fail the row on contrast. Then the same goes for [samples on a plane beside such contrast](bugs/diagonal-view-of-slats.md).
Parallel rays that keep their place along an axis need no check across it: where there is no data, the kernel keeps each on its own side of every plane.

### Accuracy

`render_test` holds every CPU target to within 0.3 of an 8-bit level of the plain renderer. Stopping rays at an alpha of
0.9996 takes up to 0.1 of that, and the series for `exp` and `log` up to about as much.

```sh
scripts/build render_test && build/tests/render_test
build/tests/render_test --gtest_filter='*Random*' --gtest_shuffle --gtest_repeat=100   # other random scenes
```

`RandomFramesTest` draws fields of every magnitude, with fills, labels and no data, from the tiles that a holder would read.

It also draws odd views: from on, or down to 10⁻¹¹ voxels beside, faces, edges and corners, at opacities of up to 10¹².
Such a picture can hang on the last bit of a double, so the two renderers [share their rays](bugs/rays-a-hair-from-a-face.md).

## The bits that tiles leave out

This bound held up to release 0.5.0. Since [frames state their bits](fewer-bits.md), tiles add no error, and the ray caster has their 0.08.

With `k` bits left out, a voxel is off by at most `δ = 2^(k−24)` of itself.
Between voxels of one sign, every interpolated value has the same bound. In a tile with both signs, it is `δ` times the largest magnitude.

A pixel changes by the sum, over its steps, of the step's weight times the change in `g(v) = opacity(v) · (colour(v) − b)`, where `b` in 0..1 is what lies behind.
Along any ray, the weights add up to at most the diagonal `D` over the unit length `u`, and the weights times the opacity to at most 1. So values of opacity `κ` can
count for at most `W = 1 / (0.2 κ + 0.8 u / D)`. With `K` the steepest that `g` can be at a value, a tile keeps enough bits to hold `δ K W` to 0.08 of a level
on every stretch that it reaches. `K` is convex and `1 / W` is straight between two points, so only the ends of a stretch need checking.

That holds even if all of a ray's voxels are rounded the same way, and makes no use of the tiles' dither.
A stretch narrower than `2δ` forces more bits, so a sharp edge is read exactly. No data stays no data at every depth.
`tile_chooser_test.cpp` holds pictures against the reference on signed data, sharp edges, plateaus and no data.

Real errors are far below the bound, so a frame's pixels can differ by a rounding step with what a holder has in memory.

## Partial images, and the sum

The ray caster has 0.3 of a level, the tiles 0.08, and blending 0.03. All of a ray's partial images together have the other 0.59.
With fewer rays, the gateway enlarges their blend (`ray_image.cpp`) with weights whose magnitudes sum to at most 1.5625. A ray may then be off by 0.64, which leaves packing 0.23.

- **Shares.** A holder does not know how many layers a pixel has. Its box's share `w` is nine tenths its part of the way of some nearby rays through the volume, and one tenth `1/N`, where no ray meets over `N` blocks.
  All holders measure the same rays, and a picture's boxes are disjoint, so the shares of those that a ray meets sum to at most 1.
- **Limits.** Count errors in packing's margin, and let `V(r) = √(0.25 + 0.75 r)`. A layer of alpha `α` may be off by the least of `V(r + w) − (1 − α) V(r)` over all `r ≥ 0`.
  If the layers behind it have shares of `r` and are off by at most `V(r)`, the stack is then off by at most `V(r + w)`. And `V(1) = 1`. A fiftieth of the margin is kept out of this, and goes by shares alone, for nearly clear pixels.
- **Clear pixels** must stay exactly clear, since any number of boxes can lie beside a ray and in its patch. The smallest roots are unpacked as 0.
- **The check.** The holder unpacks each patch, and shortens its steps until every pixel passes over black and over white. A patch that never passes is sent as floats.

What lies behind a layer can itself be out of range by its error. That adds under 0.003 of a level, which is part of blending's share.

The ray caster's 0.3 is the one part that rests on tests and measurement as well as on bounds.
Up to release 0.4.0, tiles and partial images relied on dither, and [kept the margin only by chance](bugs/margin-kept-by-chance.md).
