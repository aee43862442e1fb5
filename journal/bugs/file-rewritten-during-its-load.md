# A file that was rewritten during its load gave a timestep of two snapshots

- **Found by.** The clients' tester, a model.
- **How it showed.** Both loaders exited with 0, and the timestep was ready with part of each array.
- **Cause.** Files are read a piece at a time, and nothing looked at them again.
- **Fix.** Both check the file's inode, size and time after every read, before those voxels can be sent. Python also
  keeps the CRC-32 of every piece from a first reading, which covers what has no one file: Zarr, virtual arrays, and the
  user's own arrays.
- **Cost.** Python reads every array twice, where it read float32 once. A file that only grows during its load is
  refused too.
- **Test.** `RawFileTest.AFileThatChangesAfterItsCheckIsRefused`; `python/tests/test_readers.py`:
  `test_a_file_that_is_written_again_is_refused`; `tests/cluster/test_unmixed.py`:
  `test_an_array_that_changes_during_its_upload_is_refused`.
