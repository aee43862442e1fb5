# The origin and spacing of NRRD, openPMD and OME-Zarr were lost

- **Found by.** The clients' tester, a model, and the pixels' tester.
- **How it showed.** Files that state them loaded with 0,0,0 and 1,1,1. `--axes xyz` turned an array but not its
  spacing.
- **Cause.** Each route knew only some of its format's ways to say it, and kept the place apart from the axes.
- **Fix.** Each axis [carries its own extent](../importers.md). BOV refuses `--axes xyz`.
- **Test.** `python/tests/test_readers.py`: `test_nrrd_keeps_its_place`,
  `test_nrrd_with_axes_in_another_order_and_direction` and `test_ome_zarr_and_a_path_that_leads_into_a_store`;
  `tests/cluster/test_importers.py`: `test_a_grid_in_attributes_is_left_to_python`.
