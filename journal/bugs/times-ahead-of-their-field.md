# A NetCDF-4 field with fewer records than its time lost all its times

- **Found by.** The clients' tester, a model.
- **How it showed.** With three times and two records of the field, as while a run is writing, both loaders saved two
  timesteps with no times, and said nothing.
- **Cause.** NetCDF-4 extends each variable only as far as it was written. Both loaders read it as HDF5, and ignored a
  coordinate of another length.
- **Fix.** If the scale that is attached to the first of four or more axes is unlimited and longer, its first entries
  count.
- **Test.** `test_appending.py`: `test_a_field_with_fewer_records_than_its_time_has_the_first_times`.
- **The reverse.** A field that was ahead of its times had none through `open_volume`. Where the library pads the times, as in classic NetCDF, netCDF4 and xarray,
  Python took the unwritten one for the time NaN. Each record now has its own time, or none: `test_a_field_with_more_records_than_its_time_keeps_those_times`.
- **Limit.** A dataset has a time for every timestep or for none. So all the records of such a file, as the commands load them, still make a dataset without times, as in 0.2.0.
- **What failed.** The record lost its units with its time, and a partly written `time` hid a whole `valid_time`, as the next tester, a model, found:
  `test_an_unwritten_time_can_be_given_by_hand_or_by_another_coordinate`.
  That mend let a `walltime` replace the written times, as a third found. Another array now counts only if it has those too, in single precision: `test_an_unwritten_time_does_not_make_a_wall_time_the_others`.
