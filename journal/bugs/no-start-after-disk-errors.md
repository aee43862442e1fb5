# A holder could not start on a disk that had turned itself read-only

**Found by** a model testing the storage.

**How it showed.** After an error under `errors=remount-ro`, a holder served until it was restarted. Then it exited, though it had a block's last copy.

**Cause.** Such an ext4 refuses `fsync`, unlike one that is mounted read-only. A start syncs the data folder and its parent.

**Fix.** The start goes on. Since the packs' names may not be on the device, the store reports no room and confirms no upload, not even of a block that it has.

**Test.** `DeviceTest.ADiskThatRefusesSyncsIsReadButPromisesNothing`.
