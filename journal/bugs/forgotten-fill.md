# A `--fill` that was forgotten on a later timestep saved the marker as data

- **Found by.** A tester of the loaders, a model.
- **How it showed.** After a first append with `--fill -999`, a second without it saved -999, with exit code 0.
- **Cause.** The dataset did not record the fill values that the user gave.
- **Fix.** Its `conversion` has them, and a later load that lacks one is refused. A load may add to them, since a first
  timestep without gaps needs none. Within one Python call, an array is refused if it holds another's fill value.
- **Cost.** A new field in the catalog's record, which a `PUT` can now change. The option must be repeated even for a
  file without gaps.
  That goes for running an earlier command again too, which is refused until it has the later fill value.
- **Test.** `tests/cluster/test_unmixed.py`: `test_a_later_timestep_must_have_the_same_fill`,
  `test_a_fill_that_was_first_given_later_is_not_forgotten_either` and `test_a_fill_is_not_forgotten_within_one_call`.
- **What failed.** With no way round the rule, one mistaken `--fill 0` would force every later zero to be blanked. So
  `--fill nan` says that the list is as it is meant.
