# A coordinate hid a dataset of its name, and could not stand alone

- **Found by.** A model testing the numbers.
- **How it showed.** With a metallicity named `z`, `density * z` gave 0.5 for 0.02. The mean radius, weighted by
  density, was refused as reading no dataset.
- **Cause.** The parser took x, y, z and pi without asking, and wanted a dataset in a call's first expression.
- **Fix.** If a dataset of the same shape has that name, the call must say `` `z` `` or `z()`. Any expression of a call
  may bring the grid.
- **Cost.** Such a dataset makes earlier scripts fail, with a message that gives both spellings.
- **Test.** `tests/cluster/test_combining.py`: `test_coordinates_need_only_a_grid_and_hide_no_dataset`.
