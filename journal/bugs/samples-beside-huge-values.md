# Samples on a plane of voxel centres took some of a huge neighbour

**Found by** the pixels tester, a model.

**How it showed.** A cut through the middle of a field with clumps 10¹⁰ times as dense was speckled, by up to 77 levels.

**Cause.** A float's position misses the plane by 1e-5 voxels, and a polynomial around a huge voxel loses the small one.

**Fix.** The kernel puts samples on a face that lies on a plane. The rule sends blocks with too much contrast to double precision. See [the rule](../rounding.md).

**Cost.** Such a face is sampled ray by ray, and those blocks take 20 to 80 times as long.

**Test.** `PrecisionTest.SamplesOnAPlaneOfCentresIgnoreHugeNeighbours`.
