# A chosen fill value was saved as data

**Found by** a tester, a model.

**How it showed.** A half-written array with `fillvalue=-9999` loaded with a mean of -5,000.

**Cause.** HDF5's and Zarr's own fill values were taken for ordinary ones, since they are mostly 0.

**Fix.** One that is not 0, and occurs, is refused as ambiguous, and `--fill` settles it.

**Test.** `test_a_chosen_fill_value_that_occurs_is_asked_about`.
