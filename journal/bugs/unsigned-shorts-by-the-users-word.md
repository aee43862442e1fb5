# Shorts that the user calls unsigned are saved wrongly

**Found by** a model testing the fixes of loading.

**How it showed.** With `--fill nan`, every 32769 became no data. Through xarray, the upper half was saved as negative values.

**Cause.** 32769 has the bits of NetCDF's default fill, which was spared only for arrays that are certainly unsigned. And the user's word ended every doubt, even that about numbers which xarray had already read as signed.

**Fix.** An array that may be unsigned has no default fill, so an unwritten cell raises the same question as any negative one. What xarray has misread stays refused.

**Test.** `test_shorts_that_the_user_calls_unsigned_keep_every_value_or_are_refused`.
