# A ray beside a plane of voxel centres took one side in some blocks, and the other in the rest

**Found by** the frames tester, a model, with random frames aimed at planes of voxel centres.

**How it showed.** The eye was 2·10⁻⁸ voxels below a plane of centres, and a row of rays ran along that plane, beside no data. A pixel was 194, where the two sides give 197 and 201.

**Cause.** Floats put such a ray on the plane, and so in the cells above it. That was allowed, since a hundredth of a pixel moves the ray further. But other blocks drew it in doubles, in the cells below. Either side is right, and a mixture is not.
An orthographic frame had a pixel of 238, where the sides give 193 and 182. The reference gives just that with its first block on one side and its second on the other.

Parallel rays have a second way to it: at an elevation of 30°, or any slope in small whole numbers, a ray that has one sample beside a plane has many.

**Fix.**

| rays | what keeps floats and doubles on one side |
|---|---|
| Under perspective | If the eye is within 5 slips of a plane and not on it, every block with no data is checked, so all of them draw the doubtful rays in doubles. |
| Parallel, along a plane | Rounding can only lift such a ray onto the plane. The kernel knows the ray's place in doubles, and puts it on the last float below. No ray takes doubles. |
| Parallel, across planes | Blocks with no data are checked along every axis that the rays move on. |

**What failed.** Checking blocks one by one made an ordinary masked view 2.2 times as slow at level 3, since checked blocks were never joined. The plain marcher now cuts its steps at the
faces inside a box, so they are. Drawing the rays along a plane in doubles was not tried: a picture's height that was once a float puts half of all rays there.

**Cost.** For those rare eyes, the checking pass and 1/256 of the slip in the rule on contrast. For orthographic views of a masked 128³ field, 1% more effort, and up to 1.5 times the time on a noisy machine.
With pixels on voxels' centres and a lean of 10⁻⁸ it is 25 times, and at a slope of 3 in 4 it is 12 times. The gateway does not forecast that. Each brick is searched for no data once.

**Tests.** `OddViewsTest.RaysFromAnEyeBesideAPlaneKeepToOneSideOfNoData` and `ParallelRaysBesideAPlaneKeepToOneSideOfNoData` are 61 levels off without the fix. `ParallelRaysNearPlanesTakeTheirOwnSideOfNoData` has
seven directions. `PrecisionTest.AMaskedVolumeWithItsPixelsOnVoxelsStaysInSinglePrecision` holds ordinary views to floats.

## Two frames where the reference rounds

Both have samples on planes of centres beside a fill value, which a weight of 10⁻¹⁵ is enough to show. The ray caster puts such a sample on its plane.

| frame | ray caster | reference | reference, for the same ray in numbers that do not round |
|---|---|---|---|
| Spacings of 0.05 and 0.1, and a fill of 10²⁰ | 216, 78, 60 | 211, 76, 62 | 216, 78, 60, with all lengths ten times as large |
| A layer 10⁻¹³ wide, and a fill of −9999 | 112, 214, 191 | 255, 255, 255 | 112, 214, 191, as the middle column of its picture |

With weights under 10⁻¹² taken as zero, the reference agrees with every pixel of both frames. So they count as right: a sample within 10⁻⁹ voxels of a plane may use the cell without the fill.
`PrecisionTest.SamplesOnAPlaneOfCentresIgnoreAFillInAnyUnit` holds the ray caster to that.
