# A holder that was lost just before the catalog counts as whole

**Found by** a model testing the operator's tools.

**How it showed.** One of a block's holders was emptied or revoked 5 s before a restore. Writing off the other two needed no `--accept-loss`, and other bytes replaced the block.

**Cause.** An emptied folder counted as whole once it had its notes, long before it had its copies. A holder that was revoked before the recovery did not count at all.

**Fix.** A folder is *refilling* until an audit finds no copy missing. A revoked holder is *replaced* only once it has no copy on record. Until then their groups count.

**Cost.** A power cut during such a repair, with holders of two other groups away, takes the operator.

**Test.** `test_former_holders.py`, and `RecoveryModel`.
