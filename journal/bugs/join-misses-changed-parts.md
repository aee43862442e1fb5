# A join missed that its small parts had changed

- **Found by.** A model testing the clients and file formats.
- **How it showed.** A mixture of two dumps was saved, though its files changed during the load.
- **Cause.** Parts of up to 2 MiB are kept in memory, and reading those skipped the check of the file.
- **Fix.** It is made for them too, at the cost of a `stat` for each read.
- **That was not enough.** The next model to test it changed Zarr stores and mapped files, whose stamps stay as they are. Both loaders now drop the kept parts before their second reading, which costs opening each part once more.
  The tester's Zarr case still loaded, since Python's second reading of a part came with its first block. So Python also compares the kept parts with their files before the last block.
- **Tests.** `test_a_small_part_that_changes_is_noticed`, `test_a_small_store_that_changes_is_noticed`, `test_a_small_store_that_changes_after_its_second_reading_never_becomes_ready` and `test_a_small_mapped_part_that_changes_never_becomes_ready`.
