# A disk that is mounted after its holder starts loses acknowledged blocks

**Found by** the tester of data losses, a model, in 0.2.0.

**How it showed.** After a power cut, blocks that had been acknowledged since the mount were gone. Those from before it were hidden by it.

**Cause.** The holder synced the folder that it had opened, but made files by path.

**Fix.** Every call goes through the open folder. A sync fails once the path leads elsewhere, so nothing more is acknowledged. The holder then copies its packs into the new folder, and starts again there.

**Cost.** One `stat` for each put. The hidden copies keep their space until an operator removes them.

**Tests.** `test_failing_disks.py`: `test_blocks_saved_before_the_disks_were_mounted_move_onto_them`; `RealDiskTest.AcknowledgesNothingOnceAnotherFolderHasItsPathAndCanHandOverWhatItHas`.

**A wrong first fix.** It insisted on reading the old folder, so a holder never took up a new disk in place of a dead one. A second storage tester, a model, showed that.
What the old disk cannot give is now left to repair (`StoreTest.HandsOverWhatAFailedDiskStillGives`).
It also wanted room for a second copy of all that repair had put in the bare folder. When room is short, those packs are now left out (`StoreTest.NeedsNoRoomToHandOverWhatTheOtherFolderHas`).

**Still open.** A holder that dies between the mount and the end of its copying starts on the new disk alone. It counts as lost, and its files stay under the mount. If all three of a block do that, the block cannot be read until an operator unmounts the disk, starts the holder, and mounts it again. No byte is destroyed.
`install` now makes each unit wait for its `data_dir`'s mounts, so this takes a disk that is mounted by hand. `test_blocks_under_a_late_mount_outlast_holders_that_die_before_they_notice_it` is expected to fail.

**Why no holder can mend it.** A holder that starts after the mount sees an empty folder, as it does when its disk has been replaced. It must then start empty, unless it can reach the old files.
Linux gives its user no way to them. Tried on a real mount, as an ordinary user: `open_by_handle_at` with a handle from before the mount, and `open_tree` without submounts, give `EPERM`, and `openat2` with `RESOLVE_NO_XDEV` gives `EXDEV`.
Nor can the earlier holder have acted in time, since it may die in the instant of the mount. Nor can it have refused to save: a folder that will be mounted over looks like any other.
One or two such holders are made up for by repair. It takes all three, which is more than the promise covers.

| not built | why |
|---|---|
| Look under the mount | That takes a bind mount, which only root may make. A user namespace locks the mounts that it inherits: tried on a real mount, both the bind and the unmount are refused. |
| Have the unit look there as root, before each start | Root would copy files between folders that the holder's user can write, at every start, for a window of seconds. Old packs would come back each time. |
| Have systemd keep the open folder | It does not outlast a reboot, and a holder without systemd gains nothing. |
| Refuse to start on a bare folder | It looks just like a wiped one, on which a holder must start. Nothing outside `data_dir` is the holder's to write. |
