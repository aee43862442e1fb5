# A running gateway followed a catalog that had gone back, and took a revoked token again

**Found by** the tester of the revocations' fixes, a model.

**How it showed.** All members were put back from disk images while a gateway was stalled. A token that had been revoked since worked until that gateway restarted, and a newer one was lost for good.

**Cause.** A running gateway knew such a loss only by a lower revision. Members that start from copies had just been made to write a mark each, and those five writes overtook a small loss.

**Fix.** A gateway that reads the catalog anew also compares the lost tokens. If one is gone, it stops serving, as after a restore. Its next start records that again, and newer tokens too.

**What failed.** At first it also stopped if a token had gone with no record of its loss. But 0.2.0 revokes so, and `test_a_deletion_at_the_compacted_revision_is_not_missed`, which does too, failed.

**Still open.** A loss with no revocation in it goes unnoticed, and its new tokens are lost. `test_a_running_gateway_keeps_a_token_that_the_catalog_has_forgotten` is expected to fail.

**Test.** `test_outvoted_writes.py::test_a_running_gateway_does_not_follow_a_catalog_that_has_gone_back`.
