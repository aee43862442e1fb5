# What was never written in a file of integers became values after `astype()` or `where()`

- **Found by.** The tester of the loaders' fixes, a model.
- **How it showed.** -32767, or what it unpacks to, was saved as data.
- **Cause.** xarray does not know NetCDF's default fill, and those calls drop the array's record of its file and type.
- **Fix.** Its coordinates still name the file. If a variable there has the array's name and really holds the default fill, that number is no data,
  provided that every value fits the variable's packing. If some do not, an array that holds the number is refused.
- **Cost.** The file is opened once more, and its variable is read only if the array holds that number.
- **Not done.** Masking -32767 or 65535 in every computed array. The second is what a saturated camera gives.
- **What failed.** Comparing whole steps only: float32 rounds the fill of wider integers by many. The next tester, a model, found that.
- **Not possible.** Masking with no coordinates: a file with another `_FillValue`, in which -32767 is data, gives an identical array, with the same
  attributes and an empty encoding. After arithmetic the fill is some other number. Finite values where the file has none would show that, but
  `a.where(a != fill, 0)` has those too, and means them.
- **Since 0.4.0.** Such an array is [refused, not masked](../upgrading-to-0.4.0.md#programs-of-030).
- **Test.** `test_default_fill.py`.
