# A deletion stops a recovery

**Found by** the tester who checks a record against the promises, and by the tester of drains, both models.

**How it showed.** `dlvr recover` exited with 1, "there is none named…", if a user deleted a dataset meanwhile. A second run finished.

**Cause.** Recording a deleted dataset's blocks fails, rightly, and that ended the whole run.

**Fix.** The recovery skips those timesteps. The tester of the fix, a model, found that it then still warned of their blocks as unreadable, and exited with 3. It no longer does.

**Wrong guess.** Slow holders do not widen the window: they drop the blocks before they have summarized them, and then nothing is written. Many small timesteps do.

**Test.** `test_a_recovery_goes_on_if_a_dataset_is_deleted_meanwhile`.
