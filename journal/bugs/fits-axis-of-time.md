# A FITS axis of time gives no times

- **Found by.** The clients' tester, a model.
- **Cause.** Only the keyword `TIME` is read.
- **What failed.** Reading a linear axis whose `CTYPE` is a time. Each file may count from its own day or start, and files are sorted by their times, so the next
  tester, a model, had series saved in the wrong order. No times are better than that, so it was undone.
- **Fix.** [Such times are read, but do not reorder files](four-axes-lose-place-and-time.md) unless each states its start.
- **Test.** `test_readers.py`: `test_a_fits_axis_of_time_gives_the_times` now passes, and `test_fits_files_that_count_time_from_their_own_days_keep_their_order` guards the order.
