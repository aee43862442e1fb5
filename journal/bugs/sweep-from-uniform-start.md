# The movie of a run that starts uniform was saturated or black

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** All its frames had the colours of a constant.
- **Cause.** The look came from the first timestep.
- **Fix.** It comes from 16 timesteps from all over the run.
- **Test.** `tests/cluster/test_python_client.py`: `test_a_sweep_from_a_uniform_start_has_colours_for_the_whole_run`.
