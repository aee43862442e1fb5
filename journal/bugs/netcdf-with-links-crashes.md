# An array of xarray from a NetCDF file with external links could crash Python

- **Found by.** A tester, a model. The loaders' developer, a model, found the use of memory.
- **How it showed.** SIGSEGV with NetCDF 4.10, if the file was still open, had strings, and lay in another folder than the current one. In the current one, all of each linked file was read into memory.
- **Cause.** The loader reads the file again for its time, range and packing, as an image in memory. An image looks for linked files in the current folder, and loads them whole.
  If that failed, the file was opened by its path, which shares HDF5's state for strings with xarray's handle.
- **Fix.** h5py looks for links first, through a stream. A file that has them, or whose image fails, is opened by its path only if neither it nor a linked file has strings.
  Otherwise the array is refused, and the message names `open_volume`, which reads such a file.
- **Not done.** Borrowing xarray's own handle, which is private, and which xarray closes after an error. Going on without the file, which would drop its time and its marks of no data in silence.
- **Cost.** Those refusals, on releases of NetCDF that would not crash too. Without h5py, any file whose image fails is refused.
- **Test.** `test_readers.py`: `test_a_file_with_links_and_strings_is_not_opened_beside_xarray` and `test_a_file_with_links_is_not_opened_as_an_image`. Debian's NetCDF does not crash, so the crash was repeated with 4.10.1.
