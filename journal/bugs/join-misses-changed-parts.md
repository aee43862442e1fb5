# A join missed that its small parts had changed

- **Found by.** A model testing the clients and file formats.
- **How it showed.** A mixture of two dumps was saved, though its files changed during the load.
- **Cause.** Parts of up to 2 MiB are kept in memory, and reading those skipped the check of the file.
- **Fix.** It is made for them too, at the cost of a `stat` for each read.
- **Test.** `test_a_small_part_that_changes_is_noticed`.
