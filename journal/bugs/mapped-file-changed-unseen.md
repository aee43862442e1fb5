# A mapped file that changed was saved as a mixture

- **Found by.** A model testing the commands.
- **How it showed.** A timestep became ready with 29% of one step and 71% of the next.
- **Cause.** `dlvr ingest` trusted the file's size and time, which a write to a page that is already dirty leaves alone.
- **Fix.** Before the last block is recorded, the share is read again, and must have the same fingerprints.
- **Cost.** Every file is read once more.
- **Test.** `test_unfinished_files.py`: `test_a_mapped_file_that_changes_never_becomes_ready`.
