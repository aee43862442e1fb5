# Zarr's lost or cut-short chunks were not noticed through xarray

- **Found by.** The clients' tester, a model.
- **How it showed.** Zeros, unset memory or a crash, where the store itself was refused.
- **Cause.** xarray reads the store, and records no path to it.
- **Fix.** An array that is still lazy holds its store behind xarray's layers, or in Dask's graph, also after arithmetic or a join. The loader reads a copy of those
  layers that checks the chunks of each read. Checking the whole store instead would refuse the finished timesteps of a run that is still being written.
- **Cost.** It follows private attributes of xarray, and was tried with its releases of 2023.1 and 2026.9. Stores that leave out chunks of zeros may need `sparse=True` by this route too.
- **Test.** `test_readers.py`: `test_a_blosc_chunk_that_is_cut_short_is_refused_through_xarray`, `test_a_lost_zarr_chunk_is_refused_through_xarray_if_it_is_read`,
  and `test_a_lost_zarr_chunk_is_refused_through_dask`.
- **Open.** For an array in memory no fix is possible: the chunks were read before the loader was called, and it is identical to that of a whole store with those values.
  `test_a_lost_zarr_chunk_is_refused_after_xarray_has_loaded_it` passes since [the user is asked](gaps-became-values-after-xarray-or-dask.md).
