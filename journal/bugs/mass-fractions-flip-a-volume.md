# Mass fractions named X, Y and Z mirrored a volume

- **Found by.** The clients' tester, a model.
- **How it showed.** Both loaders called the grid curved, and advised `--origin` and `--spacing`. With those, a `Z` that fell with height flipped the field.
- **Cause.** Each array that ran straight along its axis gave that axis its direction.
- **Fix.** If their names are capitals and their values lie from 0 to 1, at least two of the three must do so.
- **What failed.** Asking that of all coordinates. The next tester, a model, found that a grid turned about a falling z was no longer flipped.
- **Open.** The two options are still needed: `test_mass_fractions_need_no_options` is an expected failure.
- **Test.** `test_importers.py`: `test_mass_fractions_in_layers_flip_nothing` and `test_a_grid_that_is_turned_about_a_falling_z_is_flipped`.
