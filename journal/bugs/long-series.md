# Python opened a whole series at once

- **Found by.** The clients' tester, a model.
- **How it showed.** 1,100 files ended in "Too many open files", and VTK files were all in memory together.
- **Cause.** Each `Volume` held its file.
- **Fix.** `FileArray` opens its file when it is read, and lets go of the one before.
- **Cost.** Each file of a series is opened three or four times.
- **Test.** `python/tests/test_readers.py`: `test_a_series_keeps_one_file_open`.
- **What failed.** Dropping a netCDF4 file does not close it, as it refers to itself. It is closed by hand.
