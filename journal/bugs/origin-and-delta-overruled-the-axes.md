# The attributes `origin` and `delta` overruled an array's axes

- **Found by.** A model testing the clients and file formats.
- **How it showed.** NetCDF's `rho(x, y, z)` was saved transposed and without its unit. With `--axes xyz`, the origin and spacing were reversed.
- **Cause.** Any array with both was taken for Carpet's, whose order is zyx.
- **Fix.** Coordinates outrank them, and they go to the axes that the names or `--axes` give.
- **Cost.** Such an array whose axes have unknown names needs `--axes`, as others do.
- **Test.** `test_origin_and_delta_do_not_overrule_the_axes`.
