# Faint values lost their signs, extremes and bins

**Found by** a tester, a model.

**How it showed.** A minimum of 2.7e-62 read 0, negative values counted as positive, and bins of an expression that spans 96 decades were 0.

**Cause.** Values were rounded to float32, and a second, magnified pass mended only sums, and only within 76 decades.

**Fix.** Holders sum faint values with an exponent of their own, and rounding never gives 0. See [faint-bins](../faint-bins.md).

**Test.** `test_values_below_float32_keep_their_digits` and `test_faint_values_keep_their_extremes_and_signs`.
