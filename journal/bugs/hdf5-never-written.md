# An HDF5 array that was never written loaded as zeros

- **Found by.** The clients' tester, a model.
- **How it showed.** A killed writer's file gave a timestep of zeros, by both loaders.
- **Cause.** HDF5 gives the fill value for an array or a chunk that has no storage.
- **Fix.** Such parts are refused, unless the fill value means no data, or `--sparse` says that they are meant. Python
  judges only the timestep that it loads.
- **Cost.** Arrays that are sparse on purpose now need `--sparse`.
- **Test.** `tests/cluster/test_importers.py`: `test_an_array_that_was_not_wholly_written_is_refused`.
- **What failed.** A contiguous array that was begun, or one whose storage is given out early as in parallel HDF5, bears
  no mark of what is missing.
