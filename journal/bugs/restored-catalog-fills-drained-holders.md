# A restored catalog saves blocks on drained holders alone

**Found by** a model testing rollbacks.

**How it showed.** Four holders were drained while off, and started first after a restore. With no gateway's disk to tell of that, they took a new dataset, and were then shut out with it.

**Cause.** New datasets opened once most holders of the restored list had answered. None of those need know of a drain.

**Fix.** Holders in three groups note each drain. So after a loss nothing is uploaded while the unheard ones span three groups.

**Cost.** In that state new datasets wait too.

**Test.** `test_no_block_is_saved_on_drained_holders_that_start_first`, and `RecoveryModel`.
