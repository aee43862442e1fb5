# A full catalog cannot delete, revoke or repair, and the status says that all is well

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** Once etcd had reached its quota every change was refused, also those that would free room. The manual's cure did not help.

**Cause.** At its quota etcd refuses every put, and each deletion and revocation includes one. Compacting cannot shrink a file that is full of live records.

**Fix.** Gateways refuse new datasets and uploads at three quarters of the quota, and the status shows the room. A gateway that sees etcd's alarm compacts, defragments and disarms it.

**Cost.** A quarter of the quota.

**Tests.** `test_full_catalog.py`.

**What failed.** etcd counts freed pages only at its next write, so room did not always come back: see [catalog members](../catalog-members.md).
