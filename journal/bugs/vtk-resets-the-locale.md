# Reading a legacy VTK file left Python in the "C" locale

- **Found by.** The loaders' developer, a model.
- **How it showed.** Tests that ran later in the same process could decode only ASCII, so the notebook's test failed in
  some orders.
- **Cause.** VTK sets the global C++ locale, and then restores that one, which Python never set.
- **Fix.** The reader restores the locale, and so do the tests that use VTK's writer.
- **Test.** `python/tests/test_readers.py`:
  `test_legacy_vtk_with_descending_coordinates_hidden_cells_and_a_time_in_its_title`.
