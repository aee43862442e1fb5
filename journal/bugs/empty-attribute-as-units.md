# An empty HDF5 attribute became the units "Empty(dtype=…)"

- **Found by.** The clients' tester, a model.
- **How it showed.** In Python, as a dataset's `units`.
- **Cause.** h5py gives an object for an attribute with no value, and it was printed.
- **Fix.** It is the empty text.
- **Test.** `test_readers.py`: `test_an_empty_attribute_names_no_units`.
