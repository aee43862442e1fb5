# The first file's valid range took true values of the files that xarray had joined to it

- **Found by.** Two testers of the clients, both models.
- **How it showed.** With floats, or one packing, values of a later file outside the first one's range were saved as NaN. And after `where()` or `astype()`, NetCDF's default fill was saved as 9.97e36.
- **Cause.** xarray keeps the first file's attributes, and only a packing that did not fit showed a join. Those two calls drop the record of the source.
- **Fix.** A range may take a value only if the array is still unread, or the range takes that very value in the first file. The variable is looked for in every
  group, by its name or else by its limits. If there is none, or no file, the array is refused. A computed array of floats has the default fill.
- **Cost.** If the range takes any value of an array in memory, the file's variable is read once more. One that was loaded from Zarr or a stream, or by SciPy's engine, is then refused.
- **What failed.** Passing an array whose variable was not found, looking only in the root group, and comparing spans of values. The next tester, a model, lost values
  of joins that were renamed or lay in groups, and had a sound variable refused for its namesake in the root.
- **Open.** Sound joins are refused if a later file has marks that the first lacks. No fix is possible: xarray drops the later files' attributes, so a later file
  with a wider range, whose values those are, gives the identical array. In the same way a store that is loaded is identical to a part of a join.
  `test_joined_packed_files_with_a_valid_range_load` and `test_zarr_that_xarray_has_loaded_keeps_its_valid_range` are expected failures.
- **Test.** `test_importers.py`: `test_the_first_files_valid_range_takes_no_values_of_…` (three), `test_a_valid_range_takes_only_values_that_are_known_to_be_its_files`,
  `test_a_variable_keeps_its_valid_range_in_a_group_or_under_another_name` and `test_the_default_fill_is_no_data_after_where_or_astype`.
