# A time of day in a VTK title became the timestep's time

- **Found by.** The clients' tester, a model.
- **How it showed.** "time=14:05" gave t = 14, and "time=2020-01-31" gave 2020. Files are sorted by these.
- **Cause.** The pattern took the first number after `time=`, whatever followed it.
- **Fix.** A number does not count if one other character and more digits follow it.
- **What failed.** The pattern then backed out of an exponent, so "time=2.5e-03,100" gave 2.5. The next tester, a model, found it. That title now gives no time.
- **Test.** `test_vtk_titles.py`.
- **Later forms.** "time=1.e-3,5" still backed out to 1, as a third tester, a model, found. The pattern now takes the whole number, and what follows is judged afterwards.
  "wall time=12" and "time=5 Jan" gave a time too. A wall, clock, CPU, GPU, user or system time no longer counts, nor a day before an English month, nor an hour before am or pm.
- **Limit.** A title is free text, so no rule knows every other meaning of `time=`. To accept only known codes' titles would drop the times of users' own writers. `--times` replaces it.
- **What failed next.** "a wall - time=10" and "time=10 PM2.5" lost their times, as a fourth tester, a model, found. Both have them again. "solver on GPU time=10" cannot be told from a GPU time, and has none.
- **Asking.** "written at time=1405" may be either, so a title that speaks of a date or of its writing, with a number that fits a clock, needs `--times`. A bare "time=1405" stays a time, or every run with whole times would be refused at 1000. `test_stated_facts.py` shows both.
- **No fix for a bare one.** Asking about those too, unless the run's other times vouch for them, was tried. It refused a lone dump at 1000 or 1405, and whole runs at 1000, 1100, 1200 and at 1400, 1405, 1410. A file written at five past two has just the bytes of such a dump. `test_a_bare_time_of_day_is_no_time` is an expected failure.
