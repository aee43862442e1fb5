# A ray beside a plane of voxel centres took one side in some blocks, and the other in the rest

Fixed under perspective. Open for orthographic views.

**Found by** the frames tester, a model, with random frames aimed at planes of voxel centres.

**How it showed.** The eye was 2·10⁻⁸ voxels below a plane of centres, and a row of rays ran along that plane, beside no data. A pixel was 194, where the two sides give 197 and 201.

**Cause.** Floats put such a ray on the plane, and so in the cells above it. That was allowed, since a hundredth of a pixel moves the ray further. But other blocks drew it in doubles, in the cells below. Either side is right, and a mixture is not.
An orthographic frame had a pixel of 238, where the sides give 193 and 182. The reference gives just that with its first block on one side and its second on the other. That frame is right today, though its kind is not cured.

**Fix.** If the eye is within 5 slips of a plane and not on it, every block with no data is checked, so all of them draw the doubtful rays in doubles.

**Cost.** The checking pass, and 1/256 of the slip in the rule on contrast, for those rare eyes.

**Open.** Parallel rays are not checked across their direction. Doing so would send to doubles every ray of an ordinary view whose pixels lie on voxels' centres. No fix was tried. One would have to tell rays on a plane from those beside it, in doubles.

**Test.** `OddViewsTest.RaysFromAnEyeBesideAPlaneKeepToOneSideOfNoData` is 61 levels off without the fix. `OddViewsTest.KnownIssueParallelRaysBesideAPlaneKeepToOneSideOfNoData` is expected to fail.

## Two frames where the reference rounds

Both have samples on planes of centres beside a fill value, which a weight of 10⁻¹⁵ is enough to show. The ray caster puts such a sample on its plane.

| frame | ray caster | reference | reference, for the same ray in numbers that do not round |
|---|---|---|---|
| Spacings of 0.05 and 0.1, and a fill of 10²⁰ | 216, 78, 60 | 211, 76, 62 | 216, 78, 60, with all lengths ten times as large |
| A layer 10⁻¹³ wide, and a fill of −9999 | 112, 214, 191 | 255, 255, 255 | 112, 214, 191, as the middle column of its picture |

With weights under 10⁻¹² taken as zero, the reference agrees with every pixel of both frames. So they count as right: a sample within 10⁻⁹ voxels of a plane may use the cell without the fill.
`PrecisionTest.SamplesOnAPlaneOfCentresIgnoreAFillInAnyUnit` holds the ray caster to that.
