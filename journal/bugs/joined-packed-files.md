# Packed files that xarray had joined lost true values as no data

- **Found by.** The clients' tester, a model.
- **How it showed.** With `concat` or `open_mfdataset` of int16 files that each had their own `scale_factor`, every value outside the first file's range was saved as NaN. So were some after `a -= 10`.
- **Cause.** xarray keeps the first file's packing as the array's encoding. The loader turned its valid range, and NetCDF's default fill, into limits. That also took the stored number −32768, which is data.
- **Fix.** Each timestep is held against the integers that its packing can give. If it does not fit, the default fill is not applied, and a valid range that would take any value is refused. The default fill is one number, and no limit.
- **Cost.** Joined files with unlike packings and a valid range must be loaded one by one, since the later files' ranges are lost.
- **Test.** `test_importers.py`: `test_packed_files_that_xarray_has_joined_or_changed_keep_their_values` and `test_of_the_least_packed_numbers_only_the_default_fill_is_no_data`.
