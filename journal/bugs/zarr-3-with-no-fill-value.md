# A whole Zarr store of integers was refused as incomplete

- **Found by.** The clients' tester, a model.
- **How it showed.** xarray with zarr 3 wrote a mask in version 2 of the format, and even `--sparse` did not load it.
- **Cause.** It has no fill value, and zarr 3 leaves out chunks of zeros all the same.
- **Fix.** With zarr 3, `--sparse` takes absent chunks for zeros. zarr 2 reads them as unset memory, so with it the array is still refused.
- **What failed.** Counting the fill value as 0, with no option. The next tester, a model, then loaded stores that had lost chunks, or a whole timestep, as zeros.
- **Test.** `test_readers.py`: `test_zarr_3_leaves_out_zeros_where_there_is_no_fill_value` and `test_zarr_3_with_no_fill_value_needs_every_chunk_too`.
