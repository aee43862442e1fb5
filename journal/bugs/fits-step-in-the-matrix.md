# A FITS step in `PCn_n` was dropped if another axis had `CDELT`

- **Found by.** The clients' tester, a model.
- **How it showed.** `CDELT1 = CDELT2 = 2` with `PC3_3 = 5` gave cubic voxels and a warning. `PC3_3 = -1` gave no flip.
- **Cause.** An earlier fix, for a unit matrix that hid a missing step, ignored the whole matrix beside any `CDELT`.
- **Fix.** Only a row of ones and zeros states no step. A matrix in a header with no `CDELT` or `CTYPE`, which was ignored in silence, counts too.
- **Test.** `test_readers.py`: `test_fits_may_give_one_axis_its_step_in_the_matrix` and `test_fits_may_give_all_its_steps_in_the_matrix`.
