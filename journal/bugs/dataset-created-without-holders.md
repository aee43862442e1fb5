# A dataset that was created while no holder was up was gone after a restore

**Found by** a model testing the operator's tools.

**How it showed.** Its `PUT` got 200. After a restore it was 404, with no warning.

**Cause.** The gateway tried to tell the holders, and ignored the result.

**Fix.** The call gets 503 `too_few_holders` until one holder has the description. The dataset stays on record, so the call can be repeated.

*Not chosen:* three groups, as for an append. That would refuse more calls that 0.4.0 took, for the sake of a dataset with no voxels.

**Cost.** No dataset is confirmed while all holders are down. One with no blocks can still be lost with the catalog and the few holders that knew it.

**Test.** `test_short_recoveries.py::test_a_new_dataset_is_confirmed_only_once_a_recovery_would_find_it`.
