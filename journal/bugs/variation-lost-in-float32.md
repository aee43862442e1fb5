# A float64 field whose variation float32 loses loaded as a constant

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** 1 + 1e-9 sin x was saved as 1.
- **Cause.** Only the values' size was checked.
- **Fix.** It is refused, with the `--offset` that cures it.
- **Test.** `tests/cluster/test_importers.py`: `test_a_variation_that_float32_would_lose_is_refused_with_a_cure`.
