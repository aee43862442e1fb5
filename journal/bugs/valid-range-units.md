# A `valid_range` was held against values in other units

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Up to every voxel became no data, in silence.
- **Cause.** Some routes unpacked first and some last.
- **Fix.** One decoder knows which units a limit is in. A range that leaves nothing is refused, and any other empty
  timestep warns.
- **Test.** `tests/cluster/test_importers.py`: `test_a_valid_range_is_held_against_values_in_its_own_units` and
  `test_a_timestep_with_no_data_is_never_saved_in_silence`.
