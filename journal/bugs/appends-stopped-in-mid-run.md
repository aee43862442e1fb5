# Two sound appends were refused

**Found by** models testing the fixes of loading.

**How it showed.** After files in kg/m³ had been converted to g/cm³, no option let a `.npy` in g/cm³ follow. And a run with the VTK titles `written at time=900`, `time=1000` stopped at 1000, which might be ten o'clock.

**Cause.** Another scale was allowed only for a file that named other units. Each title was judged alone.

**Fix.** Bare values join once `--units` says what they are, as they do within one command. A time is no longer in doubt if it lies among the run's others, or at most two of their steps ahead.

**No fix.** A bare `time=1405` stays a time: it is just what a sound run writes, and nothing else in the file speaks of a clock.

**Cost.** One more call for an append whose time is in doubt.

**Test.** In `test_joining_a_dataset.py`: `test_bare_values_join_converted_ones_once_their_units_are_stated` and `test_a_title_like_a_time_of_day_may_carry_a_run_on`.
