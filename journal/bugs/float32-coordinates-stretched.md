# `dlvr ingest` took even float32 coordinates for a stretched grid

- **Found by.** The clients' tester, a model.
- **How it showed.** Coordinates near 6,371,000 with a step of 10.1 were refused, while Python loaded them.
- **Cause.** It did not allow for the rounding of the stored type.
- **Fix.** It allows one unit in the last place, as Python does.
- **Test.** `test_importers.py`: `test_float32_coordinates_far_from_zero_are_even`.
