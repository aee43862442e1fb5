# A `.npy` or FITS file that was rewritten during its load could kill Python

- **Found by.** The loaders' developer, a model, in trying the check for [rewritten
  files](file-rewritten-during-its-load.md).
- **How it showed.** SIGBUS in one run of eight.
- **Cause.** These files were mapped, and a writer first cuts its file to nothing.
- **Fix.** `RawArray` reads them with ordinary calls.
- **Cost.** A call for each plane of a piece, or for each row of a wide volume.
- **Test.** `python/tests/test_readers.py`: `test_a_file_that_shrinks_within_a_read_does_not_kill_the_process`.
- **What failed.** A user's own `np.memmap` is still mapped, and so is a FITS file while its `DATASUM` is checked.
