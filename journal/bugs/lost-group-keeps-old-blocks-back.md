# With one of three groups gone, a recovery keeps back the blocks of 0.2.0

**Found by** the operator tester, a model.

**How it shows.** The catalog is lost, and so is one of three groups. Blocks without receipts wait until that group's holders are drained, but its last one cannot be: that would leave two groups.
They give a 404 until a holder is added in a third group. No voxel is lost, and nothing takes their place.

**Fix.** Such holders are written off instead of drained.

**Not tried.** To allow that drain. The same rule keeps a cluster able to save and repair, and a cluster in this state needs a third group anyway.

**Test.** `test_unheard_holders.py::test_a_block_without_a_receipt_comes_back_though_one_of_three_groups_is_gone`.
