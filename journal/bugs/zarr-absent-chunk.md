# An absent chunk of a Zarr array loaded as values

- **Found by.** The clients' tester, a model.
- **How it showed.** Made-up voxels, or a box of zeros, and exit code 0.
- **Cause.** Zarr reads it as the fill value. With none, zarr 2 leaves that memory as it is.
- **Fix.** With no fill value, every chunk must be there. With one, a timestep is refused if it lacks chunks and none of
  its others mixes the fill value with data. A true background does not end exactly on chunks' faces.
- **Cost.** One that does, as in some initial conditions, needs `--sparse`. Each chunk is looked up once more.
- **Test.** `python/tests/test_readers.py`: `test_zarr_with_no_fill_value_needs_every_chunk` and
  `test_zarr_v3_may_leave_out_its_background_but_not_lose_a_dense_chunk`; `tests/cluster/test_importers.py`:
  `test_a_dense_zarr_array_needs_every_chunk_and_a_background_does_not`.
- **Still open.** For a field with such a background, or a timestep with no chunk at all, no fix is possible. zarr 3
  leaves out every chunk that holds only the fill value, so the store is that of an ordinary, whole array. Nor is a
  chunk missed inside a shard, or through xarray or Dask.
  `test_a_zarr_array_with_a_background_that_has_lost_a_chunk_is_refused` is expected to fail.
