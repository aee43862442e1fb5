# Descending, uneven and unequal coordinates were ignored

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Volumes came out mirrored or falsely even, and PLUTO's cube was no cube.
- **Cause.** Coordinates were not read.
- **Fix.** They give the place. Descending ones flip the axis, and uneven ones are refused. See
  [importers](../importers.md).
- **Test.** `tests/cluster/test_importers.py`: `test_coordinates_give_the_place_and_descending_ones_are_flipped`,
  `test_a_stretched_grid_is_refused_unless_the_user_places_it` and `test_plutos_coordinates_and_time`.
