# A disk that is mounted late

## The problem

A holder saved blocks in a folder, and a disk was then mounted over it. In 0.3.0 it noticed within a second, and copied its
packs onto the disk. If it died first, its next start saw an empty folder, which looks like a wipe. With three such holders a
saved block had no copy, and nothing said where the bytes were. An expected failure in `test_failing_disks.py` showed it.

## Options

| option | outcome |
|---|---|
| Copy while running (0.3.0) | Leaves the gap above. Deleted. |
| Look under the mount at each start | Needs root. Not built. |
| `install` writes the mount point into the config | Covers neither old configs nor `dlvr up`, so it needs a second mechanism. Installing again would also approve the mount that hides the data. Not built. |
| Remember the folder's inode, or its file system's id | Refuses a wiped folder or a new disk, which must come back by themselves. Not built. |
| **The holder notes the mounts beside its config, before its first block** | Chosen. A holder without blocks still moves onto a late disk by itself. |

## Details that the first plan had wrong

- The nearest mount point is not enough. systemd's `ReadWritePaths=` binds `data_dir` onto itself, so inside the unit that is
  always `data_dir`. Comparing devices instead misses a bind from the same disk, and a second disk on the same point. The note
  lists one mount for each distinct folder that the path could mean.
- Accepting other mounts where the store's id is the same would spare an operator one step. But a folder that was copied
  while the holder ran has that id too, and lacks the latest blocks.
- A running holder whose folder is hidden could go out of service. It still has the folder open, so it goes on serving reads.

The cost is that the config's folder must be writable. A folder that is renamed away while its holder is down still counts as wiped.
