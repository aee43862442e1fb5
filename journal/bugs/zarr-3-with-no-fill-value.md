# A whole Zarr store of integers was refused as incomplete

- **Found by.** The clients' tester, a model.
- **How it showed.** xarray with zarr 3 wrote a mask in version 2 of the format, and even `--sparse` did not load it.
- **Cause.** It has no fill value, and zarr 3 leaves out chunks of zeros all the same.
- **Fix.** With zarr 3 such an array counts as having the fill value 0. zarr 2 reads those chunks as unset memory, so with it the array is still refused.
- **Test.** `test_readers.py`: `test_zarr_3_leaves_out_zeros_where_there_is_no_fill_value`.
