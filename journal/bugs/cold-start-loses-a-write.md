# A cold start loses a write that only a late member has

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** After a power cut with two old disks, the one member with a write started 12 s late, or took 25 s to open. The others went on without the write, and that member erased its only copy.

**Cause.** A member could not tell a good disk from an old one, so the start rule waited 10 s for the absent and then trusted the rest.

**Fix.** A member stamps its disk with a file's change time, which no copy keeps. Copied disks wait for absent members, and old data is set aside, never erased.

**Cost.** With copied disks, a cold start needs all five members, or a majority of intact ones.

**Tests.** `test_catalog.py::test_a_write_that_one_disk_alone_still_has_survives_a_cold_start`, and `start_rule_test.cpp`.

**Not built.** No rule that only asks the other members can work: see [catalog members](../catalog-members.md).
