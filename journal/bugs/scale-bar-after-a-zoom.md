# A figure's scale bar was wrong after `set_xlim`

- **Found by.** The clients' tester, a model.
- **How it showed.** It said 10, and was 2.5 long.
- **Cause.** It was a fixed share of the panel's width.
- **Fix.** It is fitted to the limits whenever it is drawn.
- **Test.** `test_figures.py`: `test_a_scale_bar_follows_its_panels_limits`.
