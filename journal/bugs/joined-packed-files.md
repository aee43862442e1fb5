# Packed files that xarray had joined lost true values as no data

- **Found by.** The clients' tester, a model.
- **How it showed.** With `concat` or `open_mfdataset` of int16 files that each had their own `scale_factor`, every value outside the first file's range was saved as NaN. So were some after `a -= 10`.
- **Cause.** xarray keeps the first file's packing as the array's encoding. The loader turned its valid range, and NetCDF's default fill, into limits. That also took the stored number −32768, which is data.
- **Fix.** Each timestep is held against the integers that its packing can give. If it does not fit, a value that equals the unpacked default fill is refused, and so is a valid range that would take any value. The default fill is one number, and no limit.
- **Cost.** Joined files with unlike packings and a valid range must be loaded one by one, since the later files' ranges are lost.
- **Test.** `test_importers.py`: `test_packed_files_that_xarray_has_joined_or_changed_keep_their_values` and `test_of_the_least_packed_numbers_only_the_default_fill_is_no_data`.
- **What failed.** Forgetting the default fill once a value does not fit. The next tester, a model, edited one voxel, and all that was never written became values: `test_an_edit_does_not_turn_the_default_fill_of_a_packed_file_into_values`.
- **Left at first.** After arithmetic, or in a later file of a join, xarray keeps no trace of the packing, so the default fill is a value. `test_the_default_fill_of_a_packed_file_is_no_data_after_arithmetic` and `test_joined_packed_files_with_a_valid_range_load` were expected failures, until [the user was asked](gaps-became-values-after-xarray-or-dask.md).
