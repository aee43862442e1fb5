# A distant catalog member starts from an unchecked disk

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** At a round trip of 280 ms, or with `ETCDCTL_ENDPOINTS` set, a member with an old disk started from it beside a healthy quorum.

**Cause.** Its probe of 1 s failed, and a failed probe counted as no quorum.

**Fix.** A member checks its disk on its own machine. One that is not intact catches up as a learner, and silence from the others never lets it start.

**Cost.** None. At that distance a wiped member rejoins in 7 s.

**Test.** `test_catalog.py::test_a_distant_member_with_an_old_disk_catches_up_before_it_votes`.
