# A shifted or renamed coordinate of xarray counted as the cells' centres

- **Found by.** The shift was a known issue. The developer of its fix, a model, found the renaming.
- **How it showed.** A file's `z` gave the low faces of its cells, as its `bounds` said. After `assign_coords(z=z + 10)` or `rename`, the origin was half a cell off.
- **Cause.** Arithmetic drops a coordinate's attributes. And its bounds were looked up by its present name and values, and a miss counted as having none.
- **Fix.** The array or its other coordinates still lead to the file. If that has even cells with the coordinate off their centres, a changed coordinate needs `origin`, unless it was moved to just those centres. A renamed one is found by the name of its bounds. Centred coordinates load as before.
- **What was rejected.** Moving the bounds along with the values. A shift of half a cell is more likely the user's own correction, which would then be made twice.
- **Cost.** The file is opened once more for each changed coordinate.
- **No fix.** After arithmetic in memory on the values and on every coordinate, nothing names the file, and the array equals one that was made with centred coordinates. A coordinate that was both renamed and computed has nothing left that names its original.
- **Tests.** `test_a_changed_coordinate_that_was_off_centre_needs_an_origin`, and the one after it. `test_bounds_outlive_changes_to_the_values_and_all_coordinates` is an expected failure.
