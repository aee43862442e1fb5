# `dm/density` could be appended to a dataset of `gas/density`

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** By both loaders, with exit code 0. So could `E/x` to `B/x`.
- **Cause.** Only the last part of an array's path was recorded.
- **Fix.** The whole path is, and on an append its groups must have the same letters. Their numbers may count timesteps.
- **Cost.** Appending `final/rho` to `initial/rho` needs `--field`. Arrays that one call lists together are still judged
  by their names alone, as in 0.2.0.
- **Test.** `tests/cluster/test_unmixed.py`: `test_an_array_of_another_group_cannot_be_appended`.
