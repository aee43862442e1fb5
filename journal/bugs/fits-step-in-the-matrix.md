# A FITS step in `PCn_n` was dropped if another axis had `CDELT`

- **Found by.** The clients' tester, a model.
- **How it showed.** `CDELT1 = CDELT2 = 2` with `PC3_3 = 5` gave cubic voxels and a warning. `PC3_3 = -1` gave no flip.
- **Cause.** An earlier fix, for a unit matrix that hid a missing step, ignored the whole matrix beside any `CDELT`.
- **Fix.** A row that scales its axis states a step. A matrix in a header with no `CDELT` or `CTYPE`, which was ignored in silence, counts too.
- **Test.** `test_readers.py`: `test_fits_may_give_one_axis_its_step_in_the_matrix` and `test_fits_may_give_all_its_steps_in_the_matrix`.
- **What failed.** Counting every number but 0 and 1 as a step made a needle of a mirrored cube, as the next tester, a model, found. Now a row of length 1 states none, and still flips:
  `test_a_fits_matrix_that_only_mirrors_gives_no_step`.
