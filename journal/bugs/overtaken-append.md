# An append that came too soon spoilt its dataset

- **Found by.** The clients' tester, a model.
- **How it showed.** Times 0.5 and then 0.25 were taken, and every later one refused. A refused `--append
  --first-timestep 3` left an empty dataset.
- **Cause.** The second time set the direction, and a dataset was made before the append was judged.
- **Fix.** Times rise, unless the first two come together and fall. Only timestep 0 makes a dataset.
- **Cost.** A run whose times fall begins with two files.
- **Test.** `tests/cluster/test_appending.py`: `test_an_append_that_came_too_soon_spoils_nothing`.
