# A spacing that was set later kept the file's unit of length

- **Found by.** The clients' tester, a model.
- **How it showed.** After `volume.spacing = (1, 1, 1)` the dataset was still in the file's metres. A `length_units` that was set later was dropped by `upload(spacing=)`.
- **Cause.** Whether the unit is the file's was decided once, in the constructor.
- **Fix.** Setting either ends that, as giving it at first does.
- **Test.** `test_volume.py`: `test_the_files_unit_of_length_goes_with_its_own_spacing`.
- **What failed.** A spacing of the same lengths, as for a flip, dropped the unit too, as the next tester, a model, found: `test_a_spacing_of_the_same_lengths_keeps_the_files_unit`.
