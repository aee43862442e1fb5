# NumPy's durations were saved as counts of nanoseconds

**Found by** a model testing the clients.

**How it showed.** `time=run.time.values[2]` appended 3 seconds as 3e9, so that no later time could follow.

**Cause.** Such a number has no attribute for its unit, so it passed for a bare one.

**Fix.** Durations count as quantities in seconds, and dates as seconds since 1970. They are converted or refused as any others are.

**Cost.** None.

**Test.** `test_numpy_times.py`.
