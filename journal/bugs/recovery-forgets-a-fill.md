# A recovery loses a fill value that a later load added

**Found by** the operator tester, a model, before the release of 0.3.0.

**How it showed.** The second timestep was loaded with a new `--fill`. After a recovery the dataset lacked it, and a third load without it saved that value as data.

**Cause.** A note's version was its number of timesteps, so a record that had only gained a fill was never sent to the holders.

**Fix.** Notes are ordered by their timesteps, and then by their number of fills. A load can only add to those.

**Cost.** One more field in a note and in the holders' answers.

**Test.** `test_forgetful_catalog.py::test_a_fill_value_that_a_later_load_added_comes_back`.
