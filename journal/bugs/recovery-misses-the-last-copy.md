# A recovery ends while a block's last copy is away, and other bytes take its place

**Found by** the operator tester, a model, before the release of 0.3.0. **Partly open.**

**How it showed.** After a restore, two of a block's holders had empty disks and the third was down. Or all three were down, and one had been drained with `--no-wait`. `dlvr recover` named the absent ones and exited with 0, and an upload of other bytes got a 200.

**Cause.** A recovery goes on unless holders that are not drained are down in three groups, and then ends the catalog's doubt.

**Fix.** Once such a holder is back, its [receipts](../receipts.md) show the loss, and other bytes get a 409. That holds only if its newest block is among those that are still forgotten: a recovery that has put that one back hides the others, as a second tester, a model, showed.

**Still open.** While it is down, nothing that runs knows of the block. That takes the loss of the catalog and of all three holders at once. Both contents are kept.

| not built | why |
|---|---|
| Keep the doubt while any holder is absent | The upload's own search finds nothing either. |
| Refuse uploads while any holder is absent | Among 600, one always is. An upload must succeed with three healthy holders. |
| Wait for drained holders too | A drain is how an operator says that a holder is gone for good. |

**Test.** `test_forgetful_catalog.py::test_other_bytes_are_refused_after_a_recovery_that_missed_the_last_copy`, whose second case is expected to fail.
