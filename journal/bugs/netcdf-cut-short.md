# Classic NetCDF and HDF5's external files loaded zeros when cut short, and FITS uint64 lost small values

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Exit code 0 with wrong voxels.
- **Cause.** The libraries read zeros past the end. `BZERO` of 2⁶³ was added in float64.
- **Fix.** Lengths are checked against the headers, and uint64 flips its sign bit. See [importers](../importers.md).
- **Test.** `python/tests/test_readers.py`: `test_classic_netcdf_needs_the_last_byte_of_its_last_record` and
  `test_fits_keeps_the_small_values_of_uint64`; `tests/cluster/test_importers.py`:
  `test_values_in_other_files_must_all_be_there`.
