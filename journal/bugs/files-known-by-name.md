# Files were known by their names or first bytes alone

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** HDF5 after a user block, as MATLAB writes it, and raw values named `.bov` were refused.
- **Cause.** The signature was looked for at byte 0, and `.bov` outweighed `--shape`.
- **Fix.** HDF5's own test decides, and the suffix counts only without `--shape`.
- **Test.** `tests/cluster/test_importers.py`: `test_netcdf_4_under_any_name_and_hdf5_after_a_user_block`;
  `RawFileTest.RawValuesMayBeNamedBov`.
