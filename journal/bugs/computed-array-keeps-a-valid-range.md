# A logarithm's negative values were saved as no data

- **Found by.** The clients' tester, a model.
- **How it showed.** `upload(name, np.log10(array))` of a file with `valid_min = 0` saved every value under 1 as no data, in silence.
- **Cause.** xarray can keep an array's attributes through arithmetic, and the loader took them at their word.
- **Fix.** A computed array has lost its `encoding`, which tells it from a file's. If its limits would take any value, it is refused before anything is sent.
  A sentence in the manual was tried first, and is no fix.
- **Cost.** An array that was built by hand with such limits, and has values outside them, now needs `where()`.
- **Test.** `tests/cluster/test_unmixed.py`: `test_a_logarithm_is_not_cut_by_the_valid_range_of_its_source`.
