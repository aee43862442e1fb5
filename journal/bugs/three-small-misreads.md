# Three small misreads of plain files

**Found by** a tester, a model, who saw each once.

**How they showed, and why.** A NRRD whose first axis is a `list` had z taken for its time, since only the kind `time` named that axis. `upload(shape=…)` replaced the array's own shape, since stated facts were merged over it.
A float32 `valid_range` on float64 values hid those on its limits, since 0.1f is not 0.1.

**Fix.** The one list among four axes is that of the timesteps. Another shape is refused. A float32 limit also takes in the number as it was typed.

**Tests.** `test_nrrds_list_is_the_axis_of_timesteps`, `test_a_stated_shape_reshapes_nothing` and `test_a_value_on_a_float32_limit_is_valid`.
