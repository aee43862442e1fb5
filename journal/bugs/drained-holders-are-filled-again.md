# Holders that had been drained were filled again, and blocks were lost with them

**Found by** the storage tester, a model.

**How it showed.** Three holders were drained, and left running. A back-up was restored and the gateway lost its disk, and the operator did not repeat the drains. Rebalancing filled the three, and 8 of 125 blocks had no copy once they were destroyed. A catalog that is founded again did the same.

**Cause.** Only the catalog and the gateways' memories of it brought drains back. Each holder's list of holders had them, but the next gateway overwrote it.

**Fix.** Before it replaces a holder's list, a gateway reads what that says of the holder itself. If it was draining, and the catalog knows of no drain or cancel for it, the drain is recorded again, once that leaves three groups.

| rule | why |
|---|---|
| Only a holder's word about itself counts. | A stolen one cannot drain others. |
| Not while a gateway of 0.2.0 is on record. | It does not count its cancels, so the first version undid them, as its tester, a model, showed: `test_a_holders_word_brings_no_drain_back_beside_a_gateway_of_0_2_0`. |
| The record counts as no change. | Any order that a gateway remembers, or that the operator gives, overrides it. |
| The holder counts as still emptying. | It may have got a copy since the loss, so a recovery waits for it. |

**Cost.** One more call on a connection, when the holder's list is out of date. If the catalog forgets a drain and its cancel, and the holder's list has missed the cancel, the drain begins again. The list misses it if the holder was down, if the nodes stopped at once, or if there was no dataset, as the tester of this fix, a model, showed.
A gateway's memory of the cancel overrides that only after a restore. It stops uploads if the other holders of its group are down. The drain must be run again to its end, or recoveries wait for the holder.

**Left.** A holder has no such note if it was down throughout its drain, or has lost its disk. Its word is not taken if the back-up has an earlier drain or cancel for it. So the manual still says to repeat drains.

**Test.** `test_drained_holders.py::test_drained_holders_get_no_blocks_though_all_others_forget_their_drains`. Expected failures: `test_a_drain_is_remembered_though_its_holder_has_lost_its_disk`, `test_a_cancel_that_its_holder_missed_outlasts_a_restore`.

**A fault of its test.** It compared the draining holders with a list in the order of their names. The status lists them as they joined, which on a catalog that is founded again was another order in 5 of 24 runs. The test now sorts them.
