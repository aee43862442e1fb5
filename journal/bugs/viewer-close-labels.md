# Labels did not tell close times and values apart

**Found by** the viewer's tester, a model.

**How it showed.** "t = 86400" for 86400.1, "1e6 to 1e6", and "0 to 0" for a timestep with no data.

**Cause.** A fixed number of digits.

**Fix.** A time gets the digits that tell it from its neighbours, and a range those that tell its ends apart.

**Test.** `test_close_times_and_values_are_told_apart_and_no_data_is_no_range`
