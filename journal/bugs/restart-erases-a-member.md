# A catalog member erases its intact disk at every restart

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** One member restarted, and two others were lost just then. No quorum ever returned.

**Cause.** A member that found a quorum never trusted its own disk. It erased it and joined as a learner, so a restart counted as a loss.

**Fix.** A member whose stamp shows that its disk is the one that it left starts from it, and votes.

**Cost.** None. A restart takes 0.2 to 1.6 s, against 0.6 to 2.0 s.

**Test.** `test_catalog.py::test_a_restart_costs_no_redundancy`.

**Not built.** Counters of starts, and inode numbers: see [catalog members](../catalog-members.md).
