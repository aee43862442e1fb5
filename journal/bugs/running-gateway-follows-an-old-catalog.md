# A running gateway followed a catalog that had gone back, and took a revoked token again

**Found by** the tester of the revocations' fixes, a model.

**How it showed.** All members were put back from disk images while a gateway was stalled. A token that had been revoked since worked until that gateway restarted, and a newer one was lost for good.

**Cause.** A running gateway knew such a loss only by a lower revision. Members that start from copies had just been made to write a mark each, and those five writes overtook a small loss.

**Fix.** A gateway that reads the catalog anew also compares tokens. If a revocation is gone, or a token has gone without one, it stops serving, as after a restore. Its next start records both again.

**Not covered.** A loss that has no token or holder in it, and is overtaken in the same way. That has not been tried.

**Test.** `test_outvoted_writes.py::test_a_running_gateway_does_not_follow_a_catalog_that_has_gone_back`.
