# Ordinary files and options were refused

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** xarray's Zarr v3, `.fit.gz`, float16, and `--origin -1,-1,-1` in Python.
- **Cause.** A fill value in base64, a list of suffixes, a missing type, and argparse's idea of an option.
- **Fix.** Each is read, and files go by their content.
- **Test.** `python/tests/test_readers.py`: `test_zarr_v3_as_xarray_writes_it` and
  `test_compressed_fits_under_any_name`; `tests/cluster/test_importers.py`: `test_float16_and_negative_options`.
