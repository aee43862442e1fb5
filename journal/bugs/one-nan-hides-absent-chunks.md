# One NaN hides the absent chunks of a Zarr array

- **Found by.** A model testing the clients and file formats.
- **How it shows.** A half-written array with the fill NaN loads, half of it with no data, if one written cell is NaN.
- **Cause.** That cell is taken for a sign of a mask, whose chunks writers may leave out.
- **Open.** No fix has been tried.
- **Test.** `test_one_nan_does_not_hide_absent_chunks` is an expected failure.
