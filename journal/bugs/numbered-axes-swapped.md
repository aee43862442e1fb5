# Dimensions named (z2, y2, x2) loaded with their axes swapped

**Found by** the tester of the loaders' fixes, a model.

**How it showed.** A NetCDF file through Python, with exit code 0.

**Cause.** A change that took `x1`, `x2` and `x3` for x, y and z looked at each name alone, so a lone `x2` was y.

**Fix.** That change is undone, so such names count as unnamed, as in 0.2.0.

**Test.** `test_a_digit_in_a_dimensions_name_turns_nothing`
