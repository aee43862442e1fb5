# The attributes `origin` and `delta` overruled an array's axes

- **Found by.** A model testing the clients and file formats.
- **How it showed.** NetCDF's `rho(x, y, z)` was saved transposed and without its unit. With `--axes xyz`, the origin and spacing were reversed.
- **Cause.** Any array with both was taken for Carpet's, whose order is zyx.
- **Fix.** Coordinates outrank them, and they go to the axes that the names or `--axes` give.
- **That was not enough.** A model testing it found them still overruling coordinates with a step of 1, arrays beside the field, and a stated order. They now come last, and name the axes only beside Carpet's `iorigin`.
  It also appended a rightly turned cube to one that 0.4.0 had transposed, so the dataset records the turn, and that is refused.
- **Cost.** Such an array whose order is in doubt needs `--axes`, as others do.
- **Tests.** `test_origin_and_delta_do_not_overrule_the_axes`, `test_a_cut_keeps_its_place_beside_origin_and_delta` and `test_origin_and_delta_settle_no_doubt_of_the_order`.
