# OME-Zarr lost its spacing if a level lay in a group

- **Found by.** The clients' tester, a model.
- **How it showed.** A level at `scale0/image` got a spacing of 1.
- **Cause.** The level's path was compared with the array's name alone.
- **Fix.** It is compared with the end of the array's whole path.
- **Test.** `test_readers.py`: `test_ome_zarr_whose_level_is_in_a_group`.
