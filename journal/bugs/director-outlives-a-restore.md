# A gateway that ran through a restore stays director, and nothing is repaired

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** A wiped holder's copies were not made again, and no other gateway took over.

**Cause.** The back-up holds the director's key and lease. The old gateway went on renewing that lease in the restored catalog, in which it does nothing else.

**Fix.** A gateway that has found its catalog replaced stops renewing. Since [every restore has a new id](member-misses-a-restore.md), it always finds that out.

**Cost.** None.

**Test.** `test_recovery.py::test_what_happened_since_an_old_backup_comes_back`, in which one gateway is not restarted.
