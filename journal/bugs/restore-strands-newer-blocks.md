# After a restore, newer blocks are deleted or fill the disks, and moved blocks get a 503

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** Blocks saved since the back-up were dropped as orphans. A dataset created since then kept its room for ever, so it could not be loaded again. After a drain since the back-up,
32 of 512 blocks gave a 503 for the whole grace period, though three live holders had each.

**Cause.** The restored record was taken for the truth. Copies that it did not name were orphans, unknown, or spares that repair used only once their absent homes' grace had ended.

**Fix.** [No missing record destroys a copy](../evidence.md), the status counts such copies, and [`dlvr recover`](../recovery.md) puts them back on record. A spare copy that fits ends the grace period.

**Cost.** Copies on no record keep their room until they are recovered or their dataset is deleted.

**Test.** `test_recovery.py::test_what_happened_since_an_old_backup_comes_back`.
