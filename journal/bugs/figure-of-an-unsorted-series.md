# A figure misplaced the timesteps of an unsorted series

- **Found by.** A model testing the numbers.
- **How it showed.** With the timesteps 0, 3, 1 and 2, it showed 0 at 1 and left out 3.
- **Cause.** The rows' edges were taken halfway between neighbours in the list.
- **Fix.** The rows are sorted, and each is drawn once.
- **Cost.** None.
- **Test.** `python/tests/test_figure_settings.py`.
