# Arrays beside a field turned it wrongly

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** `velocity/x` was refused as curved, and with the advised `--spacing` a falling one was saved
  mirrored. With X, Y and Z from `np.mgrid`, the same advice saved the field transposed.
- **Cause.** Any arrays named x, y and z were coordinates, the field itself too. Any that ended lower than it began
  descended. Of the orders that fitted their shapes, the first was taken.
- **Fix.** For a field so named, only the groups above count. Uneven coordinates descend only if every step does, so
  longitudes that wrap do not. The order in which the arrays are straight is preferred, and `dlvr ingest` leaves one
  such as `meshgrid`'s (y, x, z) to Python.
- **Test.** `tests/cluster/test_importers.py`: `test_a_vectors_components_are_no_coordinates`,
  `test_a_mesh_of_coordinates_shows_the_order_of_the_axes` and `test_coordinates_that_wrap_do_not_descend`.
- **What failed.** Passing over the field's group for any name like an axis cost a metallicity `Z` its coordinates `x`,
  `y` and `z`, as a tester of the fix found. Only the spelling that includes the field is passed over now:
  `test_a_field_named_like_an_axis_in_the_other_case_has_its_coordinates`.
