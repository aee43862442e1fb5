# `dlvr ingest` called an array of a newer HDF5 a broken link

- **Found by.** The clients' tester, a model.
- **How it showed.** A compressed array that HDF5 2 wrote with `libver="latest"` was "a link to a file or an array that is not there". Python's loader read it.
- **Cause.** Any failure to open an array was taken for that.
- **Fix.** If the object exists, the refusal says that it is damaged or newer, and names the Python command.
- **Test.** `test_importers.py`: `test_an_array_in_a_newer_format_of_hdf5_is_no_broken_link`.
