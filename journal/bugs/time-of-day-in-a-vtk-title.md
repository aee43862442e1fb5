# A time of day in a VTK title became the timestep's time

- **Found by.** The clients' tester, a model.
- **How it showed.** "time=14:05" gave t = 14, and "time=2020-01-31" gave 2020. Files are sorted by these.
- **Cause.** The pattern took the first number after `time=`, whatever followed it.
- **Fix.** A number does not count if one other character and more digits follow it.
- **What failed.** The pattern then backed out of an exponent, so "time=2.5e-03,100" gave 2.5. The next tester, a model, found it. That title now gives no time.
- **Test.** `test_vtk_titles.py`.
- **Left.** A title is free text: "wall time=12" and "time=5 Jan" still give a time. `--times` replaces it.
  `test_a_wall_time_or_a_day_is_no_time` is an expected failure.
