# One user's reads or frames took gigabytes, and slow uploads kept others out

**Found by** a tester of 0.2.0, a model.

**How it showed.** 128 reads held 8.8 GB, and sixteen frames of 4096² took 4 GB. Thirteen dripping uploads blocked all others.

**Cause.** Reads and frames had no bound. Uploads had one pool, first come first served.

**Fix.** [A pool that is shared by user](../sharing-a-gateway.md#memory-for-blocks), and [a bound on partial images](../../docs/internals/delivery.md#limits).

**Tests.** `test_sharing_a_gateway.py`: `test_readers_of_one_user_hold_bounded_bytes_and_all_get_their_block`, `test_dripping_uploads_keep_no_other_user_out`; `DeliveryTest.OneUsersLargeFramesHoldTheirPartsInTurnAndHoldUpNobodyElse`.
