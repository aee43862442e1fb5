# Two kinds of array load with their axes swapped

- **Found by.** The clients' tester, a model.
- **How it shows.** Python took axes named (easting, northing, upward) or (xu, y, zw), or marked only by `standard_name`, as z, y, x, where `dlvr ingest` refuses them. A (y, x, z) array beside `x`, `y` and `z` whose lengths differ by one has x and y swapped.
- **Cause.** Names that are not known count as none. The second has the lengths of an (x, y, z) field that is staggered along one axis, with edges along another.
- **Fix.** Those names, and CF's horizontal standard names on an axis's own coordinate, are known: `test_axes_are_known_by_more_names_and_by_standard_names`.
- **Later.** No list has every name, so [what is ambiguous is refused](../refusing-what-is-ambiguous.md).
- **Test.** `test_readers.py`: `test_an_array_in_the_order_y_x_z_is_put_in_order`.
- **What failed.** The new names counted for auxiliary coordinates too, so a survey with `easting` and `northing` beside its own grid was refused, or had its axes swapped, as the next tester, a model, found.
  They now count only as an axis's name: `test_a_surveys_place_on_a_map_is_not_its_grid`.
