# After old images, blocks were saved on drained holders

**Found by** a model reading the recovery's design.

**How it showed.** Holders that were drained while off took a new dataset, and were then shut out.

**Cause.** Only a known loss made uploads wait for word of drains, and with the gateway's disk gone nothing showed one.

**Fix.** A gateway that began with an empty disk waits too, across restarts, until it has seen a sound catalog. An old image of the gateway [still hides it](../generations.md#what-no-running-node-can-tell).

**Cost.** After a power cut, with holders of three groups away, such a gateway loads no new dataset.

**Test.** `test_former_holders.py::test_no_block_is_saved_on_drained_holders_that_start_first`.
