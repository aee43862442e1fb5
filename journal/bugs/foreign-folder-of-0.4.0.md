# Another cluster's folder was let in if 0.4.0 wrote it last

**Found by** a model reading the recovery's design.

**How it showed.** Its datasets were recovered into a healthy cluster.

**Cause.** Such a folder names no authority.

**Fix.** It tells nothing until it has joined, and is refused if it has no dataset, live or deleted, in common with a catalog that has some and has lost none.

**Cost.** None.

**Test.** `test_foreign_folders.py`.
