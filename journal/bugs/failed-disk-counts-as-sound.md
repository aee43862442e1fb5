# A running holder whose folder has gone, is empty or cannot be read counts as sound for good

**Found by** the testers of storage and of data losses, models, in 0.2.0.

**How it showed.** Nothing was repaired, and the status was well. Two more lost holders then lost blocks.

**Cause.** Heartbeats, confirmations and inventories came from memory. Only a few error codes counted against a copy, and nothing timed a call.

**Fix.** `DiskWatch` looks at the folder every second, and at its files every minute and after a failed read. A holder with a failed disk accepts no connection, so frames, uploads, repair and the status all treat it as down,
with no new state for any of them to get wrong. One whose folder was emptied starts again.

**Cost.** A disk that hangs only for writes serves no reads either, after 30 s. Each call to the disk takes a lock twice. A holder lists its folder once a minute.

**Tests.** `test_failing_disks.py`; `StoreTest.FindsFilesThatHaveGoneWithoutReadingTheOthers`, `RealDiskTest.BlamesTheDiskOnlyIfMostFilesCannotBeOpened`.

**Not built.** Exiting. systemd would start the holder again on a new, empty folder, which is on the system's disk if the data's disk has dropped out.
