# With `data_dir=DIR`, no installed node could run

**Found by** the operating tester, a model.

**How it showed.** The node stopped with "Permission denied", or with "Read-only file system" once its folder had been made by hand.

**Cause.** The unit makes only the default folder, and `ProtectSystem=strict` lets the node write nowhere else.

**Fix.** `install` makes the folder, gives it to `dlvr`, and adds `ReadWritePaths=` to the unit. This was tried with stand-ins for systemd only.

**Test.** `test_deploy.py::test_a_list_of_hosts_makes_a_cluster_that_can_grow_and_be_renewed`
