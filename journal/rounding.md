# A rule for single precision

The vector kernel works in floats, and 0.2.0 patched that case by case: it measured values from a centre, gave sub-float slopes their own pieces, and redid
single steps in doubles near thin slopes. Each patch had holes, and the centre made new bugs of its own. One rule (`src/image/rounding`) now says
whether floats are enough for a block, and a plain marcher draws the others in doubles. [error-budget](error-budget.md) states the rule.

## What was tried

Efforts are in millions, for 1024² frames of the 512³ synthetic volumes in blocks of 32.

| rule | result |
|---|---|
| The worst slip, times a block's whole range, times the steepest slope | No wrong frame. But an inside view of fog at level 3 took 1,782 ms in place of 74, and a clipped one 172 in place of 18. |
| The same between neighbouring voxels, and relative to their size | Fog became free. Shells near the eye still cost 450 to 900 in place of 20 to 70. |
| Holding each such frame in floats against the same in doubles | In 60 views the worst difference was 0.18 of a level, nearly all of it from stopping opaque rays. Blocks that failed the bound thirtyfold added under 0.06. |
| So only a share of the bound counts where samples are scattered | Ordinary frames draw almost no block in doubles. This is the rule that was kept. |
| Doubles for every face on a plane of voxel centres | Such faces are common: any odd size at level 1, or a cut through the middle. They cost 5 to 17 times as much, unpredictably. The kernel now puts those samples on the plane, at the price of a slower sampler for them. |

The bound is loose for scattered samples because it needs three things at once: the worst rounding, the steepest neighbours, and a step whose value hardly
changes. On a plane of centres they do meet, for a whole face, so there the whole bound counts.

**So the rule is not a proof for scattered samples.** What is left is a lone pixel, within a few voxels of the eye or of an axis through it, whose sample lies within
about 10⁻⁵ voxels of a jump of some thousands to one. No test has found one.
A tester did find another hole: [diagonal rays](bugs/diagonal-view-of-slats.md) whose samples lie right on planes.

A vector marcher in doubles was considered, and estimated at a sixth of the plain one's cost. That is still 15 times the kernel's, so it would not have spared the rule.

## Ordinary frames that it made slow

The rule was first measured on the synthetic volumes' benchmark views alone. A wider survey drew 15 kinds of field (offset, signed, log, labels, masks, fills, noise) at 256³ and 201³,
in five styles, from seven of the viewer's cameras, and 120 random views of a 512³ supernova with clip boxes and eyes at random places.

| kind | effort against floats | cure |
|---|---|---|
| [Layers in a field with an offset](bugs/offset-fields-take-doubles.md) | 12 to 83 times | A centre, where taking it off is exact |
| [No data, from inside or along an axis](bugs/masked-fields-take-doubles.md) | 2 to 38 times | Floats, and doubles for doubtful rays |
| [A clip face or an eye near a plane of centres, and dense close views](bugs/clipped-views-take-doubles.md) | up to 71 times, in 24 of the 120 views | Pinned samples, and a bound on times |

None of the first survey's frames now costs, or is predicted to cost, 1.3 times what floats would. Of the 120 views, none does in blocks of 32. In blocks of 128, four close views
of thin shells still do at level 0, two of them only in the prediction.

With unequal cells, views exactly along a wide axis fell under the whole bound on contrast, and layers were predicted at up to 23 times the effort of floats. The rule now works out how far steps keep from the planes
if a cell is a whole number of steps long. Otherwise [each block looks at its own planes](bugs/steep-peak-takes-doubles.md).

## Predicting it

The gateway has only a block's summary. Taking the range for one step overestimated ordinary frames 3 to 12 times, and a chance that rises with the range was little better.
The bands' areas and volumes give a mean gradient, which does well, with a floor for jumps. Giving that gradient to the block's lowest values overestimated inside views up to 22 times.

## Cost

`kernel_bench --side 512 --levels 0 3`, the best of three runs in turn with the earlier program, on a busy machine: its 16 views take 1.05 times as long at level 0, and 0.99 at level 3.
The worst single view took 1.2 times, which is within that machine's noise.

## Evidence

`RandomFramesTest` found no wrong pixel in 115,000 frames of other seeds. A variant with 1,671 frames of 160² from inside fields with jumps of 10² to 10⁶ was off by 0.22 at most. On the way it found a dropped step (`bugs/step-below-a-bricks-range.md`), and two faults of the plain renderer (`bugs/reference-at-extremes.md`).
