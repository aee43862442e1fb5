# An empty catalog takes all revoked holders for one group

**Found by** a model testing the fixes of recovery.

**How it showed.** Two of a block's holders were revoked, and the catalog was started empty. A write-off of the third needed no `--accept-loss`, and other bytes replaced the block.

**Cause.** A revocation that is repeated makes a record with no group, and those all counted as the same one.

**Fix.** Each counts as a group of its own.

**Cost.** `--accept-loss` can be asked for though they did share a group.

**Test.** `test_revoked_holders_count_though_an_empty_catalog_lacks_their_groups`.
