# A figure saved as PGF lost its pictures

- **Found by.** The clients' tester, a model, by reading.
- **How it showed.** `savefig` left a `.pgf` that names PNG files which are not there. So did `.svgz` with
  `svg.image_inline` off.
- **Cause.** Matplotlib writes them beside the draft, whose folder is deleted. Only `.svg` was exempt.
- **Fix.** These formats are saved in place too. The cost is that a failure can spoil the earlier file, as with any
  Matplotlib figure.
- **Test.** `test_figures.py`: `test_a_figure_keeps_the_pictures_that_are_saved_beside_it`. It uses no text, and was not
  run with LaTeX.
