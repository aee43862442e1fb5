# Axes named (xdim, ydim, zdim) were transposed, and time stood in for a thin axis

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** Python loaded these as (z, y, x), and (ph, th, r) as a box. Both loaders transposed (dim_x, dim_y,
  dim_z). Of (time, z, y, x) with one y, Python dropped y and kept time.
- **Cause.** Only listed names counted, any `dim_` was taken for a made-up name, and any axis of length 1 could be
  dropped.
- **Fix.** Three names that differ only in x, y and z count, whatever they are. More names of angles do. A named axis is
  not dropped in favour of time.
- **Test.** `tests/cluster/test_importers.py`: `test_names_that_differ_only_in_x_y_and_z`,
  `test_short_names_of_angles_are_refused_too` and `test_time_does_not_stand_in_for_a_thin_axis`.
