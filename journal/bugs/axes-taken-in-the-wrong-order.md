# Two kinds of array load with their axes swapped

- **Found by.** The clients' tester, a model. **Open.**
- **How it shows.** Python takes axes named (easting, northing, upward) as z, y, x, where `dlvr ingest` refuses them. A (y, x, z) array beside `x`, `y` and `z` whose lengths differ by one has x and y swapped.
- **Cause.** Names that are not known count as none. The second has the lengths of an (x, y, z) field that is staggered along one axis, with edges along another.
- **Tried.** Nothing yet. To refuse unknown names would break programs of 0.2.0, which loaded them as stored.
- **Test.** `test_readers.py`: `test_axes_of_unknown_names_are_put_in_order_or_refused` and `test_an_array_in_the_order_y_x_z_is_put_in_order_or_refused` are expected failures.
