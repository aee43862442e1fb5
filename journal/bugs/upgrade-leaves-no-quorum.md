# Upgrading the five members together leaves no catalog, for ever

**Found by** the storage tester, a model, in an unreleased 0.3.0.

**How it showed.** In 2 of 27 random upgrades, two members logged "waiting for a quorum" for good, and every gateway hung up.

**Cause.** Disks of 0.2.0 count as copies, of which only the best three start. A member that ran as a learner took one of those places, and it has no vote. Nor did anybody promote a learner's disk of 0.2.0.

**Fix.** Waiting members ask each one that runs for its list of members. One that has called itself no voter for 5 s takes no place. A member that starts with no quorum leaves a small process
beside etcd, which waits for a quorum, has the member promoted if need be, and ends.

**Cost.** Such a start takes 5 s longer.

**Test.** `test_catalog.py::test_copied_folders_open_though_the_newest_is_a_learners`, and `StartRule.ALearnerTakesNoneOfTheMajoritysPlaces`.

**Not built.** Starting one more copy every 10 s is simpler, but would let old copies outvote a member that is slow to open its files. The 5 s are there because every member lists no voters until it has replayed its log.
