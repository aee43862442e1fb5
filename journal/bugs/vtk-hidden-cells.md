# VTK's hidden cells and invalid points loaded as values

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Blanked cells, and what Resample To Image marks, were drawn.
- **Cause.** `vtkGhostType` and `vtkValidPointMask` were not read.
- **Fix.** They mask the array.
- **Test.** `python/tests/test_readers.py`: `test_points_that_resample_to_image_marks_invalid_have_no_data` and
  `test_legacy_vtk_with_descending_coordinates_hidden_cells_and_a_time_in_its_title`.
