# A key could be repeated in a query

- **Found by.** The clients' tester, a model.
- **How it showed.** `?level=1&level=2` was answered at level 2, though the manual calls that an error.
- **Cause.** The later value replaced the earlier.
- **Fix.** It is a 400.
- **Test.** `test_voxels.py`: `test_a_repeated_key_in_a_query_is_refused`.
