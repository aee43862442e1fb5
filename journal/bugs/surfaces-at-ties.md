# Surfaces missed their reference in views of round numbers

The ray caster's developer, a model, found it with `TiedViewsTest`: fields of labels, seen along axes and diagonals, with clip boxes and cuts on voxels' planes.

**How it showed.** 11 of 111,000 views had a pixel up to 37 levels off, even once the two renderers [shared their rays](rays-a-hair-from-a-face.md).

| cause | fix |
|---|---|
| Each worked out its own time at a cut or a face. A last bit then chose the face that a ray enters at an edge, or whether a surface just reaches the cut. | Both work in the volume's voxels, in the same order. |
| From a hit on a block's face, the gradient's sample lay on a plane of centres. The reference looked past it for missing data, where a holder has no voxels. | The gradient reaches 10⁻⁷ voxels less far. |
| Between two equal huge values, the gradient was their rounding noise. | Samples that agree to 14 digits have no difference. |

None of those views fails now.

**Wrong guess.** A value within rounding of a surface's could count as on it. But the ranking would then leave out blocks that the reference draws.

**Tests.** `TiedViewsTest`.
