# Snapshots of yt that were listed backwards stayed so

- **Found by.** The clients' tester, a model.
- **How it showed.** Times 2, 1, 0 kept that order, though 1, 2, 0 were sorted, as files are.
- **Cause.** `from_yt` passed its time as a user does, and a user's times may fall.
- **Fix.** It is the array's own time.
- **Test.** `test_yt.py`: `test_snapshots_are_put_in_the_order_of_their_own_times`.
