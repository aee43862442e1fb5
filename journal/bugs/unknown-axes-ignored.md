# An unknown order of axes was ignored

- **Found by.** The clients' tester, a model.
- **How it showed.** `Volume(array, axes="XYZ")` was saved transposed.
- **Cause.** Anything but "xyz" counted as "zyx".
- **Fix.** Any other value is refused.
- **Test.** `test_volume.py`: `test_an_unknown_order_of_axes_is_refused`.
