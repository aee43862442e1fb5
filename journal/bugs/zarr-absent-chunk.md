# An absent chunk of a Zarr array with no fill value loaded unset memory

- **Found by.** The clients' tester, a model.
- **How it showed.** Made-up voxels, and exit code 0.
- **Cause.** zarr 2 leaves that memory as it is.
- **Fix.** Such an array must have every chunk.
- **Test.** `python/tests/test_readers.py`: `test_zarr_with_no_fill_value_needs_every_chunk`.
- **What failed.** With a fill value, an absent chunk is ordinary: zarr 3 leaves out every chunk that holds only that.
