# Fields with a large offset were drawn in double precision

**Found by** the tester of the loaders' fixes, a model.

**How it showed.** A temperature of 290 ± 7 in three layers was mostly at level 3, and refused from inside, where 0.2.0 drew level 0 in about a second.

**Cause.** The [rule for single precision](../rounding.md) counted the rounding of the whole value, and the ray caster no longer centred values. The rule was right: without a centre, a field of 1 ± 0.0003 was up to 3 levels off in floats.

**Fix.** The kernel takes a centre off its voxels again, and the rule counts the rounding of what is left. 0.2.0's centre erased a log function's low decades. This one is used only if all points
beside any opacity lie within a factor of two, where the subtraction is exact. A centre for each brick was not built: each brick would need its own pieces of the transfer function, and a brick with a fill value would get a useless one.

**Cost.** Four more subtractions for a sample, which `kernel_bench` does not show.

**Test.** `PrecisionTest.LayersInAFieldWithAnOffsetStayInSinglePrecision` and `Ranking.AnOffsetOrAMaskAddsLittleToTheExpectedEffort`.
