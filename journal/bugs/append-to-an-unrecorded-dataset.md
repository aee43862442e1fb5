# A timestep added to a dataset of 0.2.0 could be read otherwise than the rest

- **Found by.** A developer, a model, while following a lead of the loaders' tester.
- **How it showed.** A file with descending coordinates or axes named (x, y, z) was turned, where 0.2.0 had left its
  siblings as they were stored. Another field or scale was not noticed. A file with coordinates in km was refused for
  its unit of length.
- **Cause.** Such a dataset has no `conversion`, so nothing was compared, and no unit of length.
- **Fix.** It refuses a file that turns its own array, an array of another name than its field, and a scale that does
  not name its units. It takes any unit of length if it has none, and the origin and spacing agree.
- **Cost.** The same goes for a dataset that a plain `PUT` made. Files with descending coordinates can join one only as
  bare arrays from Python.
- **Test.** `tests/cluster/test_unmixed.py`: the tests named `test_an_unrecorded_dataset_…`.
- **Still open.** Another scale. No fix is possible: 0.2.0 kept only the products, so files of v at scale 1 and of v/10
  at scale 10 left the same bytes, and the scale that is right for one is wrong for the other. A jump in size would not
  show it either, since each file's advised scale brings it to the same size. Recording the first later scale would turn
  one mistake into a rule that refuses the right command. The same goes for a fill value: a file with marks and `--fill`, and one with NaN,
  left the same bytes. Both have expected failures in `test_unmixed.py`.
