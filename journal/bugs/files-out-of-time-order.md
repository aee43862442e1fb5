# Files s1, s10, s2 loaded in that order

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Their own times disagreed with their timesteps.
- **Cause.** Files were taken as listed.
- **Fix.** Their own times sort them. Without times, a shell's order is refused.
- **Test.** `tests/cluster/test_importers.py`: `test_files_are_put_in_the_order_of_their_own_times` and
  `test_files_with_no_times_must_not_be_sorted_as_text`.
