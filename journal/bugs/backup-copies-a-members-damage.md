# `dlvr backup` replaced a good file with a damaged member's snapshot

**Found by** a model testing recovery.

**How it showed.** One bit was flipped on the first member. The back-up succeeded, and no gateway could serve from it. A back-up onto a symbolic link replaced the link, and left its target old.

**Cause.** The trial restore checks only a hash that the damaged member computes as it sends.

**Fix.** The command walks the snapshot's database, checks every record, and passes over a damaged member. If some record has no checksum, as from release 0.2.0 or after damage to its tag, it takes the better of two members' snapshots. Links are followed. Comparing etcd's hashes between members was not chosen: they do not cover the file, and change with each compaction.

**Cost.** One more pass over the file, and a second snapshot for a catalog that began under 0.2.0.

**Limit.** A record that a member lacks altogether has no checksum to fail.

**Test.** `test_operator_commands.py::test_a_backup_passes_over_damaged_members`.
