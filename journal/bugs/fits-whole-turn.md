# FITS with `CROTA2 = 360` was refused as turned

- **Found by.** A tester of the loaders, a model, as a lead.
- **How it showed.** The refusal asked for the cube to be resampled.
- **Cause.** Any angle but 0 counted.
- **Fix.** Whole turns do not.
- **Test.** `python/tests/test_readers.py`: `test_fits_that_is_turned_by_a_whole_turn_is_not_turned`.
