# Uploading an array of xarray could crash Python

- **Found by.** The tester of the loaders' fixes, a model.
- **How it showed.** SIGSEGV with NetCDF 4.10, if the array's file was still open and had strings. With 300 groups, an upload took 36 s.
- **Cause.** The loader opened that file again, once for each group. Handles of one path share HDF5's state, and closing the one that last read strings spoils it.
- **Fix.** The file is opened once, as an image mapped into memory, which shares nothing. Only groups that have the variable are decoded.
- **What failed.** An image cannot follow links to other files, so such a file [needs another way](netcdf-with-links-crashes.md). The next tester, a model, got a `BufferError` for it.
- **Test.** `test_readers.py`: `test_the_file_behind_an_array_of_xarray_may_be_of_any_kind` and `test_the_file_behind_an_array_of_xarray_is_not_opened_by_its_path_again`. Debian's NetCDF does not crash, so the tester's script was run with 4.10.
