# A hidden dataset that was kept during a recovery took a live one's name

**Found by** a tester, a model, in 0.6.0.

**How it showed.** After a restore, while the recovery waited for a holder, `dlvr hidden keep nova` put the deleted dataset back as `nova`. The later dataset of that name then came back as `nova-ID`, and readers got the deleted voxels.

**Cause.** The name counted as free since the catalog had no dataset of it yet.

**Fix.** Keeping waits until the names are known, as creating does, and is otherwise a 503, `recovering`.

**Test.** `test_none_is_kept_while_a_forgotten_dataset_may_have_its_name`.
