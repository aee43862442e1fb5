# Variables of netCDF4's `MFDataset` raised a bare `AttributeError`

- **Found by.** The clients' tester, a model.
- **How it showed.** So did h5py's `astype()`.
- **Cause.** Every class of those packages was taken for its usual array.
- **Fix.** Other classes of those packages are a `BadVolume` that says what to pass, and so is what has no shape or dtype.
- **What failed.** Taking them for plain arrays. The next tester, a model, got mirrored volumes from `MFDataset`, and packed numbers as values from `astype()`.
- **Test.** `test_importers.py`: `test_a_variable_of_several_netcdf_files_is_refused_with_its_cure`.
