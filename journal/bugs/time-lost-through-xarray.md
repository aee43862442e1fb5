# A file's own `time` was lost through xarray

- **Found by.** A tester of the loaders, a model.
- **How it showed.** Its arrays were saved without times, and in the order given, where every other route sorted them.
- **Cause.** A `DataArray` keeps neither its file's attributes nor the variables beside it.
- **Fix.** If it has no time, the file that its `encoding` names is asked. That time counts only if the values are the
  file's.
- **Cost.** Such an array is read once more, and so is its file.
- **Test.** `tests/cluster/test_importers.py`: `test_a_files_own_time_counts_through_xarray_too`.
- **What failed.** The name alone is not enough. After `concat`, every part names the first file, and would get its
  time. An array that was computed, or comes from a group or a Zarr store, has no time unless it has that coordinate.
