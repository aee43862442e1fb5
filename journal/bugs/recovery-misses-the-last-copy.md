# A recovery ends while a block's last copy is away, and other bytes take its place

**Found by** the operator tester, a model, before the release of 0.3.0. **Partly open.**

**How it showed.** After a restore, two of a block's holders had empty disks and the third was down. Or all three were down, and one had been drained with `--no-wait`. `dlvr recover` named the absent ones and exited with 0, and an upload of other bytes got a 200.

**Cause.** A recovery goes on unless holders that are not drained are down in three groups, and then ends the catalog's doubt.

**Fix.** Once such a holder is back, its [receipts](../receipts.md) show the loss, and other bytes get a 409. A second tester, a model, showed that a recovery which puts the holder's newest block back hides its others.
So one that has warnings while a holder is absent leaves the catalog `unsure`. Uploads then search again once that holder is up, and so does the director.

**Cost.** Until that holder is back or drained, the first upload to an older dataset's unfinished timestep asks every holder.

**Still open.** While it is down, nothing that runs knows of the block. That takes the loss of the catalog and of all three holders at once. Both contents are kept.
A timestep of which the recovery found no block gives no warning, so there only the newest receipt shows the loss.

| not built | why |
|---|---|
| Keep the doubt while any holder is absent, even with no warning | It would never end in a large fleet. While the holder is down, the upload's own search finds nothing either. |
| Refuse uploads while any holder is absent | Among 600, one always is. An upload must succeed with three healthy holders. |
| Wait for drained holders too | A drain is how an operator says that a holder is gone for good. |

**Test.** `test_forgetful_catalog.py::test_other_bytes_are_refused_after_a_recovery_that_missed_the_last_copy`, whose second case is expected to fail,
and `test_blocks_that_a_recovery_missed_come_back_with_their_holder`.
