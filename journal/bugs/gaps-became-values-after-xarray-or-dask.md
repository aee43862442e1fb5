# Lost chunks and NetCDF's fills became values after xarray or Dask

- **Found by.** A model reading the manual and the journal.
- **How it showed.** `2 * array` saved twice the fill value as data. The expected failures that showed it had been deleted.
- **Cause.** Such an array was taken as its values.
- **Fix.** The user is asked if one number fills whole boxes or chunks of a field that varies, if the coordinates name a file with unwritten integers, or if one
  huge value lies 15 decades above all others. A store with no fill value must have every chunk.
- **Cost.** These arrays are computed once more. A true box of one value in them needs `sparse=True`.
- **Test.** `test_computed_arrays.py`. Two expected failures remain, in which the array is the same as a sound one.
- **Wrong guess.** I thought that values alone would do. zarr 2 gives unset memory where there is no fill value, so the store is looked for among the objects
  that the array refers to. Flat squares in place of cubes would have refused every wall.
