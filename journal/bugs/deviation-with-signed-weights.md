# `std` was 0 where signed weights made the variance negative

**Found by** a model reading the reductions.

**How it showed.** The values 1, 2, 3 with the weights -1, 3, -1 had a `std` of 0, as if they were all alike.

**Cause.** Any negative variance was taken for a rounding error.

**Fix.** Below 10⁻¹³ of the mean's square it gives NaN, as NumPy's root does.

**Cost.** None.

**Test.** `test_signed_weights.py`.
