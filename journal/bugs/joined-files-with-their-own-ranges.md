# The first file's valid range took true values of the files that xarray had joined to it

- **Found by.** Two testers of the clients, both models.
- **How it showed.** With floats, or one packing, values of a later file outside the first one's range were saved as NaN. And after `where()` or `astype()`, NetCDF's default fill was saved as 9.97e36.
- **Cause.** xarray keeps the first file's attributes, and only a packing that did not fit showed a join. Those two calls drop the record of the source.
- **Fix.** What the range would take must lie among what it takes in that file, below or above it. Otherwise the array is refused. A computed array of floats has the default fill.
- **Cost.** If the range takes any value, the file's variable is read once more.
- **Open.** A join passes if the first file is gone, is a Zarr store, or has invalid values as far out, or if the array was renamed.
- **Test.** `test_importers.py`: `test_the_first_files_valid_range_takes_no_values_of_a_joined_one` and `test_the_default_fill_is_no_data_after_where_or_astype`.
