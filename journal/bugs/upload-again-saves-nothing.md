# Uploading a block that has lost all its copies gives 200, and stores nothing

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** All three holders of a block were wiped. Its `PUT` succeeded, and reads still gave 503.

**Cause.** A block that was on record with the same fingerprint was acknowledged at once.

**Fix.** A `PUT` puts the block again, and loaders send the saved blocks that lack copies.

**Cost.** A repeated `PUT` costs as much as the first.

**Test.** `test_upload_identity.py::test_the_same_bytes_restore_blocks_that_lost_every_copy`.

**What failed.** Loaders first asked only the holders' indexes, which [missed damage](loading-again-trusts-damaged-copies.md).
