# A deleted dataset's damaged packs stayed on the disk

**Found by** a model testing the storage.

**How it showed.** All of a holder's copies of a dataset were found damaged. 8 MB of them were still there after the deletion, several audits and a restart.

**Cause.** The audit took a holder's datasets from the digests of its listed blocks, and damaged copies are not listed.

**Fix.** The inventory's table of datasets names those with damaged copies too, and the audit goes by that table.

**Limit.** A pack whose own table cannot be read names no dataset, and stays.

**Test.** `test_keeping.py::test_the_damaged_copies_of_a_deleted_dataset_go`.
