# A float32 `missing_value` missed its marks in a float64 array

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** 1e20 was saved as a value, by every route.
- **Cause.** 1e20 in float32 is 1.00000002e20.
- **Fix.** The shortest decimal that gives such an attribute is a mark too.
- **Test.** `tests/cluster/test_importers.py`: `test_a_float32_mark_in_float64_values`.
- **What failed.** At first the mark itself was applied again to xarray's arrays, which blanked zeros that a user had
  put back: `test_a_mark_that_xarray_has_applied_is_not_applied_again`.
