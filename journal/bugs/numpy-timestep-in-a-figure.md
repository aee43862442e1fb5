# A slice's figure could not be saved if NumPy had counted its timestep

- **Found by.** The clients' tester, a model.
- **How it showed.** `savefig` raised `TypeError`.
- **Cause.** The manifest was written as plain JSON.
- **Fix.** NumPy's numbers count as plain ones there too.
- **Test.** `test_figures.py`: `test_a_figure_of_a_timestep_that_numpy_counted_can_be_saved`.
