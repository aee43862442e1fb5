# A Zarr chunk in Blosc that was cut short was read past its end

- **Found by.** The clients' tester, a model.
- **How it showed.** The loader died of SIGSEGV, or saved a wrong voxel.
- **Cause.** Blosc trusts the length in the chunk's header.
- **Fix.** The loader holds that length against the chunk's before it is decoded.
- **Cost.** Such chunks are read once more.
- **Through xarray.** See [that page](zarr-through-xarray.md).
- **Test.** `test_readers.py`: `test_a_blosc_chunk_that_is_cut_short_is_refused` and `test_zarr_3_refuses_such_a_chunk_too`.
