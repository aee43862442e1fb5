# Variables of netCDF4's `MFDataset` raised a bare `AttributeError`

- **Found by.** The clients' tester, a model.
- **How it showed.** So did h5py's `astype()`.
- **Cause.** Every class of those packages was taken for its usual array.
- **Fix.** Other classes count as plain arrays, and what has no shape or dtype is a `BadVolume`.
- **Test.** `test_importers.py`: `test_a_variable_of_several_netcdf_files_is_a_plain_array`.
