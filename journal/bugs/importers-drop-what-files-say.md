# The importers dropped the place or the gaps of some rarer files

- **Found by.** The clients' tester, a model.
- **How it showed.** A profile named `T` along z left the volume upside down. A staggered field lost its place. Metres
  were appended to kilometres. Through xarray, unwritten floats with an offset were 1e37. FITS's `CROTA2` was ignored.
- **Cause.** Any coordinate named like time took its axis, coordinates one shorter than the field did not count, units
  of length were not read, and the default fill was looked for only in integers.
- **Fix.** Each is now read, or refused.
- **Test.** `tests/cluster/test_importers.py`: `test_a_profile_named_like_time_leaves_its_axis_in_space`,
  `test_a_staggered_field_lies_on_the_faces`, `test_a_series_has_its_files_unit_of_length` and
  `test_unwritten_floats_with_an_offset_have_no_data`; `python/tests/test_readers.py`:
  `test_fits_with_a_matrix_for_two_axes_or_an_angle`.
