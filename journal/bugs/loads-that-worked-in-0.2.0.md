# Some loads that worked in 0.2.0 were refused, or gave another dataset

- **Found by.** The clients' tester, a model, which ran the same programs on both releases.

| how it showed | cause | fix | test |
|---|---|---|---|
| `z10 z6 z3` was refused as sorted by a shell, and the advice would have reversed it. | Each pair was judged alone. | A list that falls throughout, in an order that no sorting gives, is the user's. `z10 z6` alone is still refused. | `test_files_may_count_down_in_an_order_that_no_shell_gives` |
| A FITS cube with steps for two axes only was a thin needle, and its picture black. | The third took the standard's step of 1. | It has cubic voxels, and a warning. | `test_fits_that_gives_only_some_axes_a_step_has_cubic_voxels` |
| Every timestep had the one time at its file's root. | Equal times were saved. | They count as none. | `test_a_time_that_all_timesteps_share_is_not_theirs` |
| `Volume(array, time=redshift)` was saved in reverse. | The user's times were sorted as files' are. | If they fall throughout, the order stays. | `test_volumes_that_are_given_falling_times_keep_their_order` |
| A stretched grid was refused with "give spacing=", though `upload` had it. | `open_volume` judges the file before `upload` is called. | The message and the changelog say where it goes. The program must still change. | `test_the_refusal_of_a_stretched_grid_says_where_the_spacing_goes` |

The second test is in `test_readers.py`, and the others are in `test_importers.py`.
