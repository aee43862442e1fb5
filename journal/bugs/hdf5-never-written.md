# An HDF5 array that was never written, or only begun, loaded as zeros

- **Found by.** The clients' tester, a model.
- **How it showed.** A killed writer's file gave a timestep of zeros, by both loaders.
- **Cause.** HDF5 gives the fill value for an array or a chunk that has no storage. A contiguous array gets all its
  storage at the first write, and the rest is a hole in the file.
- **Fix.** Such parts and holes are refused, unless the fill value means no data, or `--sparse` says that they are
  meant. Python judges only the timestep that it loads.
- **Cost.** Arrays that are sparse on purpose need `--sparse`, and so do whole ones with long runs of zeros after `cp
  --sparse=always` or `rsync --sparse`.
- **Test.** `tests/cluster/test_importers.py`: `test_an_array_that_was_not_wholly_written_is_refused` and
  `test_a_contiguous_array_with_holes_is_refused`.
- **Still open.** Without a hole, no fix is possible: the array has the same bytes as a whole one that ends in its fill
  value. That is so in a plain copy, with a fill value that HDF5 writes out, and within one page. Holes are ignored on
  file systems with blocks over 4 KiB, since ZFS and servers built on it make holes of written zeros. They are not
  looked for in chunks that got their storage early, as in parallel HDF5.
  `test_a_contiguous_array_that_was_only_begun_is_refused` is expected to fail.
