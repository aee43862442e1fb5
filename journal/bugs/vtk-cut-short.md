# A VTK file with raw appended data loaded unset memory when it was cut short

- **Found by.** The clients' tester, a model.
- **How it showed.** Exit code 0, and garbage for the missing half. A `.pvti` with a piece of another type aborted
  Python.
- **Cause.** VTK's reader does not complain in that case.
- **Fix.** `vtk_xml.py` requires the closing tag of the file and of each piece, and that each piece has the listed
  arrays.
- **Test.** `python/tests/test_readers.py`: `test_vtk_with_raw_appended_values_must_be_whole_and_so_must_its_pieces`.
