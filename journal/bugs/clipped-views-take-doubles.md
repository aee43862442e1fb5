# Clipped, close and inside views were drawn in double precision by chance

**Found by** the ray caster's developer, a model, in a [survey of ordinary frames](../rounding.md#ordinary-frames-that-it-made-slow).

**How it showed.** Of 120 random views of a supernova in blocks of 128, 24 took or were predicted to take up to 70 times the effort of their neighbours.

**Cause.** A face or an eye within 500 slips of a plane of voxel centres brought the whole bound on contrast down on its blocks. That is 0.02 voxels, so it met one clip box in five.
And the bound on density took a time's error to be as large as the scene, though it is a share of the distance from the eye.

**Fix.** The kernel pins such samples to a cell and weight from double precision, as it already did exactly on a plane. That leaves 5 slips. The bound on density uses the eye's distance from the farthest corner that is drawn.

**Cost.** The slower sampler at the rim of those blocks.

**Test.** `PrecisionTest.AFaceOrAnEyeNearAPlaneOfCentresStaysInSinglePrecision` and `PrecisionTest.ACloseViewOfADenseCutOutStaysInSinglePrecision`.
