# Blocks that had lost a copy were said only to wait for a part-time holder

**Found by** a model testing the storage.

**How it showed.** One holder slept, and another came back empty. Most blocks had one live copy, yet the manual's alert stayed at 0.

**Cause.** Each gateway counted the waiting blocks from who was up. Only the director knows what live holders have lost.

**Fix.** The director counts them too, and the status takes the larger number of blocks in need. Until the disks have been checked, the metric excuses nothing.

**Test.** `test_keeping.py::test_blocks_that_have_lost_a_copy_do_not_only_wait_for_a_part_time_holder`.
