# A variable of h5netcdf lost its coordinates

- **Found by.** The clients' tester, a model.
- **How it showed.** A descending z was saved mirrored, with a spacing of 1.
- **Cause.** It was taken for a plain array.
- **Fix.** The array of h5py that it wraps is read. If it has none of its shape, it is refused.
- **Test.** `test_readers.py`: `test_a_variable_of_h5netcdf_keeps_its_coordinates`, where h5netcdf is installed.
