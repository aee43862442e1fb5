# A power cut leaves the catalog with three voters

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** With a catalog of 40 MB on links of 10 Mbit/s, only three members voted for 150 s after each power cut.

**Cause.** A cold start used the newest three disks, and erased the two others. etcd allows one learner at a time, and those two evicted each other on a timer.

**Fix.** Every intact disk votes. A learner is removed only once its port has been closed for 15 s.

**Cost.** None. Five vote after 1.1 s, and nothing is copied.

**Test.** `test_catalog.py::test_a_power_cut_leaves_every_member_its_seat_and_its_disk`.

**What failed.** Trying a disk in a child process until etcd served elected a leader and then killed it: see [catalog members](../catalog-members.md).
