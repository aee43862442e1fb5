# Tiny and huge values, and huge points, were drawn wrongly

**Found by** the frames and pixels testers, both models.

**How it showed.** Fields of 1e-40 were black in 0.2.0. Log scales above 1.7e38, points beyond floats and neighbours over 3e38 apart lost steps.

**Cause.** Sums, differences and reciprocals overflowed in the kernel.

**Fix.** Whatever does not fit floats with room to spare is drawn in double precision. See [the rule](../rounding.md).

**Cost.** Those blocks take 20 to 80 times as long.

**Test.** `PrecisionTest.ValuesMayBeAsSmallOrLargeAsFloatsGet`.
