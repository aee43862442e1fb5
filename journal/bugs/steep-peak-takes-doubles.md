# A close view of a very steep peak is drawn in double precision

**Open.** It was left by the fix for [clipped and close views](clipped-views-take-doubles.md), a model's.

**How it shows.** Thin shells around such a peak are right, but slow, so their frames can be coarse or refused.

**Cause.** A block is drawn in double precision as a whole, even if only one voxel needs it.

**Not tried.** No fix is on record. [A vector marcher in doubles](../rounding.md) was estimated at 15 times the kernel's cost, and not built.

**Test.** `PrecisionTest.KnownIssueACloseViewOfASteepPeakStaysInSinglePrecision` is expected to fail. With the peak cut off at 2,000, the same view stays in single precision.
