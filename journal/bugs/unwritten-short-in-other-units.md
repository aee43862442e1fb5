# An unwritten short became a value after a change of units

**Found by** a model reading the manual.

**How it showed.** `0.001 * array`, from a NetCDF file with no coordinates, saved -32.767 for a cell that was never written.

**Cause.** Nothing in the product names its file.

**Fix.** The values tell: the lowest is over twice as large as any other, and all are whole multiples of its 32,767th part. The user is then asked.

**No fix.** After an offset, the cell is like any hot voxel. In integers, twice -32767 wraps round to 2, and the array is identical to a sound one: `test_nothing_tells_that_array_from_one_that_was_never_in_a_file`.

**Cost.** An array with such an extreme is read once more.

**Test.** `test_one_unwritten_short_is_refused_in_other_units_without_coordinates`.
