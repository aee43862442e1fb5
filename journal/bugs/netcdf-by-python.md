# Python lost NetCDF's packing and fills

- **Found by.** The clients' tester, a model.
- **How it showed.** A `scale_factor` of 1e40 was not refused, `--fill` missed packed values, and NetCDF-4 under another
  suffix saved 9.97e36. `--scale 0` erased the data.
- **Cause.** netCDF4 unpacked by itself, and files were known by their suffixes.
- **Fix.** [One description for every route](../importers.md), which reads the stored numbers. `Volume` refuses a scale
  that is zero or not finite.
- **Test.** `tests/cluster/test_importers.py`: `test_packed_values_are_checked_unpacked_and_filled_as_stored` and
  `test_netcdf_4_under_any_name_and_hdf5_after_a_user_block`.
