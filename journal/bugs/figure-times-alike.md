# Figures gave Julian dates a day apart the same label

- **Found by.** The clients' tester, a model.
- **How it showed.** All read "t = 2.46e+06".
- **Cause.** Six digits were printed.
- **Fix.** A time has the digits that give it to a tenth of its distance from the nearest other.
- **Test.** `python/tests/test_figures.py`: `test_labels_tell_times_apart`.
