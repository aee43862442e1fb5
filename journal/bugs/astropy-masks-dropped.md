# The masks and units of astropy's arrays were dropped

- **Found by.** The clients' tester, a model.
- **How it showed.** Masked values of `Masked`, `NDDataArray` and `CCDData` were saved as data.
- **Cause.** All but NumPy's own masked arrays went through `np.asarray`.
- **Fix.** Any slice with an array named `mask` keeps it, and `unit` gives the units.
- **Test.** `python/tests/test_volume.py`: `test_astropys_masks_and_units`.
