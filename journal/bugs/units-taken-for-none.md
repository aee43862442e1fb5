# Some units were taken for none, and an axis with none took another's

- **Found by.** Models testing the clients and file formats.
- **How it showed.** `nA` was relabelled as `A`, and `A.U.` as km. With x and y in km, a bare z was multiplied by 1000 under `--length-units m`, though the manual says that it is in the dataset's units.
- **Cause.** `NA` and `a.u.` were matched in either case. The three axes shared one unit.
- **Fix.** Their case counts, and a bare axis is not converted.
- **Cost.** `A.U.` may mean arbitrary units, so converting it is refused.
- **Tests.** `test_a_unit_that_is_spelt_like_none_is_converted` and `test_an_axis_without_units_is_in_the_datasets`.
