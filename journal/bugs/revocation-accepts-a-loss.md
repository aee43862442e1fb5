# Revoking holders during a recovery accepted their loss

**Found by** a model reading the recovery.

**How it showed.** After a restore, `dlvr keys revoke` of a block's three holders ended the recovery, and other bytes took the block's place. Nobody had given `--accept-loss`.

**Cause.** A revocation was recorded as a write-off whose loss is accepted, so that nothing would wait for the holder.

**Fix.** It is a plain write-off, which no restart takes back. Nothing waits for the holder's word, but in three groups the loss must be accepted.

**Cost.** One more command in that case.

**Test.** `test_former_holders.py::test_revoking_holders_in_a_recovery_accepts_no_loss`.
