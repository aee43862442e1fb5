# A wide figure cut off its colour bar's exponent

- **Found by.** The clients' tester, a model.
- **How it showed.** For a frame of 3:1 or wider, "1e-25" lay partly or wholly above the top edge.
- **Cause.** The room above the bar was 6% of the height, and text has a size in inches.
- **Fix.** It is at least 0.2 inches, up to half of the height. That suffices up to about 12:1.
- **Test.** `test_figures.py`: `test_a_wide_figure_shows_its_colour_bars_exponent`.
