# One tiny value refused a weighted projection

**Found by** a model trying to break the fixes of numbers.

**How it showed.** A weight of 5e-11, with one voxel of 1e-40, gave `out_of_range`.

**Cause.** A value magnifies its weight's rounding, and the other way round, and the gateway did not know how large a plain dataset's values were.

**Fix.** Holders report that too. A picture is refused only if a pixel's sums are small enough to feel the rounding times the other factor's largest size.

**Cost.** One more pass over each tile of a plain dataset, in a weighted picture that has an expression. Not measured.

**Test.** `test_expressions.py`.
