# Mass fractions named X, Y and Z mirrored a volume

- **Found by.** The clients' tester, a model.
- **How it showed.** Both loaders called the grid curved, and advised `--origin` and `--spacing`. With those, a `Z` that fell with height flipped the field.
- **Cause.** Each array that ran straight along its axis gave that axis its direction.
- **Fix.** Coordinates fill a volume. Three arrays whose sum is constant lie in a plane, and three that do not change along an axis put a row of cells at one
  point. Neither are coordinates, whatever their names and units, so such files need no options. Nine lines through each array are compared.
- **What failed.** Asking that two of three run straight: a grid turned about a falling z lost its flip. Asking that only of capitals from 0 to 1: fractions in
  per cent or in lower case flipped the field, and true coordinates in the unit cube did not. Testers, both models, found each.
- **Test.** `test_importers.py`: the tests with `mass_fractions` in their names, and `test_a_grid_that_is_turned_about_a_falling_z_is_flipped_once_the_user_says_so`.
- **What it left.** [Other fields of those names](other-fields-flip-a-volume.md), which do fill a volume.
