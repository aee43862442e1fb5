# Masked fields were drawn in double precision from inside, or along an axis

**Found by** the ray caster's developer, a model, in a [survey of ordinary frames](../rounding.md#ordinary-frames-that-it-made-slow).

**How it showed.** An ocean with land as no data took 8 to 19 times the effort from the viewer's X button, and 15 to 38 times from inside. With unequal cells, every view along a wide axis took up to 33 times. Such frames came coarse or were refused.

**Cause.** Near the eye or an axis through it, a float's sample can fall on the wrong side of an edge of the data, and drop a whole step. So every block there with any missing voxel took doubles, though hardly any ray comes that near to an edge.

**Fix.** Those blocks are drawn in floats. One more pass lists the rays with a sample within two slips of an edge, and only they are drawn again in doubles.

**Cost.** That pass, in those blocks. Effort does not count it.

**Test.** `PrecisionTest.AMaskedVolumeFromInsideOrAlongAnAxisIsMostlyInSinglePrecision`, `PrecisionTest.AMaskedVolumeOfUnequalCellsAlongAnAxisIsMostlyInSinglePrecision` and `Ranking.AnOffsetOrAMaskAddsLittleToTheExpectedEffort`. Without the pass, `PrecisionTest.SamplesNearAnAxisFallOnTheRightSideOfNoData` is 9 levels off.
