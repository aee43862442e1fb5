# A scale or fill value that was set on a `Volume` was recorded, but not applied

- **Found by.** The clients' tester, a model.
- **How it showed.** After `volume.scale = 1000` and `volume.fill_values = [-999]`, the raw values were saved, and the dataset recorded both options. 0.2.0 applied them.
- **Cause.** The constructor works out how to read the array, and the description read the options as they stood later.
- **Fix.** Setting the scale, offset or fill values works out the reading again, and flips follow the spacing as it stands. `fill_values` is a tuple, so it cannot change in place.
  `array`, `axes`, `at` and `sparse` decide how a file is opened, so setting them raises `BadVolume`.
- **What failed.** Making the whole volume again at each setting. The next tester, a model, found that it undid other edits, left coordinates on the old `axes`, and kept yt's units under a scale.
- **Test.** `test_volume.py`: `test_an_option_that_is_set_later_counts_as_if_given_at_first` and `test_setting_one_option_leaves_the_others_as_they_stand`.
