# Zarr's lost chunks loaded as values through a bare array of Dask, or with `inline_array`

- **Found by.** It was left open by the first fix.
- **How it showed.** Zeros or unset memory, where the store itself was refused.
- **Cause.** [The check](zarr-through-xarray.md) looked only behind xarray's arrays, and only for stores that are layers of the graph by themselves. Its tests were skipped in CI, which had no Dask.
- **Fix.** Every array of Dask is followed, to xarray's backends and to bare Zarr arrays, inlined too. Dask decodes nothing, so a bare store's `_FillValue` excuses no absent chunk.
  Dask and h5netcdf are among the test packages.
- **Cost.** It follows private attributes of Dask, and was tried with its releases of 2022.12 and 2026.8. Stores that leave out chunks of zeros may need `sparse=True` by this route too.
- **Test.** `test_readers.py`: `test_a_lost_zarr_chunk_is_refused_however_dask_reads_it` and `test_dask_does_not_decode_the_fill_value_of_a_lost_zarr_chunk`.
- **Later.** After `dask.optimize`, or in a delayed function, the store was hidden within tasks, whose form differs between Dask's releases:
  `test_a_lost_zarr_chunk_is_refused_after_dask_has_optimized_its_graph` passes since [the store is searched for](gaps-became-values-after-xarray-or-dask.md).
- **Refusals that stay.** If one chunk of Dask spans several timesteps, and arithmetic keeps it from being cut, they are judged together. A timestep or component that is all zeros, and so has no chunks,
  then gets its dense neighbours refused without `sparse=True`. Judging each apart would load a store that has lost a whole timestep, which is the same bytes, so it was not done.
