# A scale or fill value that was set on a `Volume` was recorded, but not applied

- **Found by.** The clients' tester, a model.
- **How it showed.** After `volume.scale = 1000` and `volume.fill_values = [-999]`, the raw values were saved, and the dataset recorded both options. 0.2.0 applied them.
- **Cause.** The constructor works out how to read the array, and the description read the options as they stood later.
- **Fix.** Setting any option makes the volume again from all that the user has stated. `fill_values` is a tuple, so it cannot change in place.
- **Test.** `test_volume.py`: `test_an_option_that_is_set_later_counts_as_if_given_at_first`.
