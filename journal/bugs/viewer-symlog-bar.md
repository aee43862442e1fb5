# A symlog colour bar could be that of another `linear_width`

- **Found by.** The viewer's tester, a model, as a lead.
- **How it showed.** While the new histogram was on its way, the new picture had the old ticks.
- **Cause.** A histogram was taken to fit if its scale and range did.
- **Fix.** Its `linear_width` must fit too, or the bar is hidden.
- **Test.** `tests/cluster/test_viewer_truth.py`: `test_a_symlog_bar_is_never_that_of_another_linear_width`.
