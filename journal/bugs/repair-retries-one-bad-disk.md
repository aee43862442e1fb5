# Repair tries a read-only disk for ever

**Found by** the storage tester and an outside tester, models, in 0.2.0.

**How it showed.** A disk lost part of a cube and turned read-only. The copies were never made again, though the group had another holder.

**Cause.** The holder with the rest of the cube was always chosen, and only `disk_full` was held against a target.

**Fix.** A target that fails rests for 4 to 30 s, and so does a cube whose job fails. The cube then goes to another target if there is one. A job has time to wait out each of its sources.
Audits that fail back off likewise, since each raises a fence that holds up commits.

**Cost.** A passing failure delays a cube by 4 s instead of 2.

**Tests.** `test_failing_disks.py`: `test_repair_passes_over_a_disk_that_takes_no_writes`; `RepairPlanTest.TriesAnotherTargetAfterAFailureIfThereIsOne`; `test_hidden_damage.py::test_copies_damaged_on_a_read_only_disk_are_made_elsewhere`.
