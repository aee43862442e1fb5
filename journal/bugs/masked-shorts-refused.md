# Masked shorts under a wide valid range were refused

**Found by** a model testing the fixes of loading.

**How it showed.** Counts of 0 to 1000 with a `valid_range` up to 65534 were called ambiguous, and the first cure that the message named saved the masked cells as 32769.

**Cause.** NetCDF's own fill, -32767, counted as a sign that the shorts were unsigned.

**Fix.** It means no data unless the user says otherwise with `--fill nan`, and only other negative numbers raise the question. The message names both options.

**Cost.** Unsigned data whose only number above 32767 is 32769 loses it, as it does in netCDF4.

**Test.** `test_netcdfs_own_mask_does_not_raise_it`.
