# A holder of 0.2.0 cannot start as 0.3.0 on a full disk

**Found by** the storage tester, a model, before 0.3.0.

**How it showed.** It exited with "No space left on device", so its blocks could not be read.

**Cause.** A start had to write the folder's new version.

**Fix.** The version need only be on disk before the first new pack. A start tries, and serves anyway.

**Cost.** None.

**Tests.** `StoreTest.AnOldFolderOnAFullDiskIsServedAndRaisedBeforeItsFirstNewPack`.
