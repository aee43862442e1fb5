# A FITS axis of time gave no times

- **Found by.** The clients' tester, a model.
- **Cause.** Only the keyword `TIME` was read.
- **Fix.** A linear axis after the third, whose `CTYPE` is `TIME` or a time scale, gives the times.
- **Test.** `test_readers.py`: `test_a_fits_axis_of_time_gives_the_times` and `test_a_fits_axis_of_time_may_come_before_one_of_length_1`.
