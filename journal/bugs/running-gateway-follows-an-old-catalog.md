# A running gateway followed a catalog that had gone back, and took a revoked token again

**Found by** the tester of the revocations' fixes, a model.

**How it showed.** All members were put back from disk images while a gateway was stalled. A token that had been revoked since worked until that gateway restarted, and a newer one was lost for good.

**Cause.** A running gateway knew such a loss only by a lower revision. Members that start from copies had just been made to write a mark each, and those five writes overtook a small loss.

**Fix.** A gateway that reads the catalog anew also compares the lost tokens. If one is gone, it stops serving, as after a restore. Its next start records that again, and newer tokens too.

**What failed.** At first it also stopped if a token had gone with no record of its loss. But 0.2.0 revokes so, and `test_a_deletion_at_the_compacted_revision_is_not_missed`, which does too, failed.

**Losses with no revocation in them** went unnoticed at first, and their new tokens were lost. Now the gateway also stops if the directory's edition is lower than its own,
or if a later edition lacks a token with no record of its loss while no gateway runs 0.2.0. It notes on its disk that it stopped, so its next start makes up for the loss whatever the revision is by then.

**Tests.** In `test_outvoted_writes.py`: `test_a_running_gateway_does_not_follow_a_catalog_that_has_gone_back`, `test_a_running_gateway_keeps_a_token_that_the_catalog_has_forgotten`.
