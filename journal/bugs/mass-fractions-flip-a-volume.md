# Mass fractions named X, Y and Z mirrored a volume

- **Found by.** The clients' tester, a model.
- **How it showed.** Both loaders called the grid curved, and advised `--origin` and `--spacing`. With those, a `Z` that fell with height flipped the field.
- **Cause.** Each array that ran straight along its axis gave that axis its direction.
- **Fix.** At least two of the three must do so, as on a grid that follows terrain. The two options are still needed.
- **Test.** `test_importers.py`: `test_mass_fractions_in_layers_flip_nothing`.
