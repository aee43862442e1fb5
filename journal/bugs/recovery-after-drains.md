# Drains and a restore together lose a name or a timestep

**Found by** the operator tester, a model, before the release of 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restore, all old holders were drained. An appended timestep was gone, and `dlvr recover` exited with 0. | A drain handed on a dataset's note only if the catalog lacked the whole dataset. A recovery skipped blocks past the description in silence. | A longer note is handed on too, and such blocks get a warning. | `test_drain.py::test_a_timestep_that_a_restore_has_forgotten_outlasts_the_drain_of_all_its_holders` |
| A dataset that had been deleted and loaded anew came back as `NAME-ID`, for good. | A name whose deletion was unsettled counted as taken. | The recovery waits, or fails. | `test_recovery.py::test_a_recovery_keeps_a_name_whose_deletion_is_unsettled` |
| A recovery waited for holders that had been retired since the back-up. The drain that it advised waited for the recovery. | The restored catalog had forgotten the drains. | Gateways [record them again](absent-member-is-outvoted.md). Failing that, the advice is `drain --no-wait`. | `test_recovery.py::test_holders_that_were_drained_since_the_backup_are_not_waited_for` |

**Cost.** One more call for each timestep that a drain hands on.
