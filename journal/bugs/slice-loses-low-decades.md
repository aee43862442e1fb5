# A slice's figure on a log scale was wrong below 1e-8 of its largest value

- **Found by.** The clients' tester, a model.
- **How it showed.** A density of 1e4 to 3e14 was one black below 2e6, with a false edge.
- **Cause.** Matplotlib before 3.10 rescales an image linearly before it applies the norm.
- **Fix.** `interpolation_stage="rgba"` applies the norm first.
- **Test.** `python/tests/test_figures.py`: `test_a_log_slice_has_the_colours_of_its_bar_in_every_decade`.
