# An array of times beside a field with four axes was dropped

- **Found by.** The clients' tester, a model.
- **How it showed.** Both loaders gave a dataset with no times.
- **Cause.** They looked only for a dimension scale, or for a single number.
- **Fix.** An array named `time` counts if it rises, and is as long as the first axis. The values of a FITS axis of time are still not read, so such a cube needs `--times`: `test_a_fits_axis_of_time_gives_the_times` is an expected failure.
- **Test.** `test_importers.py`: `test_a_rising_array_named_time_gives_the_times_of_the_first_axis`.
