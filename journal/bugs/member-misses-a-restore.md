# A member that missed a restore never joins, or wrecks the restored catalog

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** With three members restored, the two others started from their old disks, and never voted. One that missed a second restore from the same file led the catalog
after the next power cut: two good members panicked, and 64 of 64 saved blocks could not be read.

**Cause.** The start rule compared logs of different catalogs, and a restored log is the shortest. Worse, the restored catalog's token came from the file, so two restores had the same ids.

**Fix.** Members tell each other the catalog id in their logs. A disk of another catalog is not ranked, is never started without a possible majority of its own kind, and is set aside beside a quorum.
`dlvr restore` now only checks and stores the snapshot. At their start the restored members each draw a token, take the lowest, and unpack the snapshot once three agree.

**Cost.** A start after a restore unpacks the snapshot a second time, and waits 10 s longer if a member is absent. A lone member waits before it becomes etcd.

**Test.** `test_catalog.py::test_members_that_missed_a_restore_join_the_restored_catalog`, and `start_rule_test.cpp`.

**What went wrong.** At first a running member of unknown catalog was taken for one's own. In 1 of 44 random restores and power cuts, an old member started just then, and was stuck. Running members are now asked.

**Not built.** A token that the operator passes to each `restore` would change the documented steps. The time of the restore differs between members as much as between restores.
