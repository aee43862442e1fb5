# Far from the origin, the eye is moved and pixels are wrong

**Found by** the tester of upgrades as a lead, and traced by the tester of lone frames, both models.

**How it showed.** With an origin 10¹² voxels from zero, 213 of 10,000 pixels of a thin layer were wrong, and with 10¹⁴ over a quarter of any picture.

**Cause.** An eye or a clip face that only rounding keeps from a voxel's face or centre is put on it. The allowance grew with the origin, up to half a voxel.

**Fix.** It is at most 10⁻⁶ voxels, which changes nothing within 2 × 10⁹ voxels of zero.

**Limit.** From 10¹³ voxels on, a plain renderer in double precision is itself off by more than 1 in a thin layer. So the reference now [moves the origin to zero](solids-far-out.md).

**Test.** `AnEyeBesideAFaceStaysThereHoweverFarTheOriginIs`.
