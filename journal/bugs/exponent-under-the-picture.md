# A colour bar's exponent lay partly under the picture

- **Found by.** The clients' tester, a model.
- **How it showed.** "1e-24" read "e-24" in a figure with a linear scale.
- **Cause.** Matplotlib ends the exponent at the bar's right side, and the bar is narrower than it.
- **Fix.** It begins at the bar's left side.
- **Test.** `test_figures.py`: `test_a_colour_bars_exponent_keeps_out_of_the_picture`.
