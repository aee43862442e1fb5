# NumPy's durations were saved as counts of nanoseconds

**Found by** a model testing the clients.

**How it showed.** `time=run.time.values[2]` appended 3 seconds as 3e9, so that no later time could follow.

**Cause.** Such a number has no attribute for its unit, so it passed for a bare one.

**Fix.** Durations count as quantities in seconds, and dates as seconds since 1970. They are converted or refused as any others are. An append brings them to its dataset's unit and epoch, which a model testing the first fix found missing.

**Cost.** One more call for such an append.

**Test.** `test_numpy_times.py` and `test_a_time_of_numpy_is_appended_in_the_datasets_units`.
