# Deleting a dataset could end a drain with an error

**Found by** the storage tester, a model.

**How it showed.** `dlvr drain` exited with 1: "the holder has no block of that dataset".

**Cause.** The holder had copies of it that were on no record, and dropped them between the listing of its disk and the question for their geometry. The command repeats a check only after a 503.

**Fix.** That answer is now a 503, `catalog_changed`.

**Test.** `test_drain.py::test_a_drain_outlasts_the_deletion_of_a_dataset_with_forgotten_timesteps`
