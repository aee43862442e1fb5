# A resumed series mixed a deleted dataset with its successor

- **Found by.** A model testing the numbers.
- **How it showed.** After a gateway's loss, `density * nickel` had 3 timesteps of the old nickel and 117 of the new.
- **Cause.** Only the first input's id was passed on. Python also joined the lines of two gateways that had each begun
  from the start.
- **Fix.** Results and requests have `input_ids`. Python keeps lines apart by their ids and bins.
- **Cost.** None.
- **Test.** `tests/cluster/test_combining.py`: `test_a_series_goes_on_only_with_all_the_same_datasets` and
  `test_two_gateways_that_answer_at_once_are_not_mixed`.
