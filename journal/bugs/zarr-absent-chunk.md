# An absent chunk of a Zarr array loaded as values

- **Found by.** The clients' tester, a model.
- **How it showed.** Made-up voxels, or a box of zeros, and exit code 0.
- **Cause.** Zarr reads it as the fill value. With none, zarr 2 leaves that memory as it is.
- **Fix.** With no fill value, every chunk must be there. With one, a timestep is refused if it lacks chunks and none of
  its others mixes the fill value with data. A true background does not end exactly on chunks' faces. It is refused too
  if it stores a chunk of nothing but the fill value, as zarr 2 does: that writer leaves none out.
- **Cost.** One that does, as in some initial conditions, needs `--sparse`. Each chunk is looked up once more, and of a timestep that lacks any, up to 512 more are read once a background has shown.
  A store of zarr 2 in which only a box was written may need `--sparse` too.
- **Test.** `python/tests/test_readers.py`: `test_zarr_with_no_fill_value_needs_every_chunk` and
  `test_zarr_v3_may_leave_out_its_background_but_not_lose_a_dense_chunk`; `tests/cluster/test_importers.py`:
  `test_a_dense_zarr_array_needs_every_chunk_and_a_background_does_not` and `test_a_zarr_array_that_stores_its_background_needs_every_chunk`.
- **Still open.** For a field whose background is left out, or a timestep with no chunk at all, no fix is possible. zarr 3
  leaves out every chunk that holds only the fill value, so the store is byte for byte that of an ordinary, whole array. For the same reason
  the cost above cannot be avoided. `test_a_zarr_array_with_a_background_that_has_lost_a_chunk_is_refused` and
  `test_a_zarr_array_whose_background_ends_at_the_faces_of_chunks_needs_no_option` are expected to fail.
