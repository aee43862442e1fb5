# Dimensions with a digit in their names were taken for the wrong axes

- **Found by.** The tester of the loaders' fixes, a model.
- **How it showed.** A NetCDF file with (x1, x2, x3) loaded through Python with x and z swapped, and exit code 0.
- **Cause.** Such names counted as none.
- **Fix.** An array's names are read together: x1, x2 and x3 are x, y and z if all three are there, and so are x2, y2
  and z2. `dlvr ingest` leaves them to Python, as before.
- **Test.** `tests/cluster/test_importers.py`: `test_three_numbered_dimensions_are_x_y_and_z`,
  `test_fewer_numbered_dimensions_turn_nothing` and `test_a_digit_in_a_dimensions_name_turns_nothing`.
- **What failed.** A first fix looked at each name alone. It took the `x2` of (z2, y2, x2) for y, and was undone.
