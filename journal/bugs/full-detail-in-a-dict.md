# `full_detail` in a dict had a limit of 2 s

- **Found by.** The clients' tester, a model.
- **How it showed.** As an option it had ten minutes.
- **Cause.** Python looked for it only among the options.
- **Fix.** It counts in the request too.
- **Test.** `test_errors.py`: `test_full_detail_in_a_request_has_the_longest_limit_unless_it_states_one`.
