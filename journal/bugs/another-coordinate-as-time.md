# Another coordinate took the place of a file's time

- **Found by.** The clients' tester, a model.
- **How it showed.** Beside `time(time)`, a `timestep(time)` gave the dataset its times, and a `walltime(time)` put the timesteps in another order. Forecasts all got the time of their start.
- **Cause.** Any auxiliary coordinate with `time` in its name counted, even over the axis's own.
- **Fix.** An axis of time keeps its own coordinate. Among others, CF's standard name counts first, then the name `time`, then units of time. One that is only named alike counts last, and along an axis only if it rises.
- **Test.** `test_importers.py`: `test_no_other_coordinate_takes_the_place_of_time` and the two after it.
- **What failed.** The next tester, a model, found that a temperature `T` now outranked `sim_time` and swapped timesteps, and that a counter named `time` hid CF's `valid_time`. `T` counts last, and a rising coordinate with the standard name replaces an axis's own that lacks it: `test_neither_a_temperature_nor_a_counter_is_taken_for_time`.
