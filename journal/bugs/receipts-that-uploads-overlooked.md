# Other bytes replaced a forgotten block, though a running holder's receipt showed the loss

**Found by** a tester of the storage fixes, a model, by reading. The storage developer, a model, reproduced each row.

| how it showed | cause | fix |
|---|---|---|
| The catalog went back without a sign, and the block's holders were down. Other holders had a forgotten block of another dataset. Other bytes got a 200. | An upload looked only at its own dataset's newest receipts, unless the catalog was `unsure`. | It looks at those of all datasets. |
| The same, but the catalog had forgotten that block's whole timestep or dataset. | Only the recovery of a known timestep set `forgetful`. | Such a receipt sets it directly, unless it is set. |
| A recovery heard a holder with an empty folder. It came back on its disk, and other bytes got a 200 before its audit. | Its newest receipt was of a block that the recovery had put back, which hid the older ones. | If a dataset is older than a recovery or a doubt, the first upload to an unfinished timestep reads all its receipts, from each holder that has connected since they were last read. |

A gateway drops each newest receipt as soon as its replica shows that block, so an upload has none to look at unless something is wrong or still loading.

**Cost.** In datasets that are older than a recovery, one more round trip to every holder for each timestep and gateway, and 2 s if one is silent.
A gateway's first upload waits for the records of other datasets. After a loss of the catalog and of every gateway's disk, a dataset that is made before the first upload counts as older than the loss, so it needs all holders up or drained, as a tester, a model, confirmed.

**Limit.** A holder that is silent for 2 s, or [reads nothing in 10 s](unread-receipts-count-as-read.md), counts as down. While a disk is away, no running node has a trace of its blocks, and [that cannot be fixed](recovery-misses-the-last-copy.md).

**Tests.** `test_unheard_holders.py`: `test_the_first_upload_heeds_the_receipt_of_another_dataset`, `test_an_upload_finds_a_block_on_a_disk_that_has_just_come_back`.
