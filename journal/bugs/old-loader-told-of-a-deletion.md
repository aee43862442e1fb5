# The loader of 0.2.0 was told that its dataset had been deleted

- **Found by.** Two testers of the clients, both models.
- **How it showed.** Its `dlvr ingest` ended with "deleted and made again" on every upgraded cluster.
- **Cause.** It sends no dataset's id, which was taken for another dataset's.
- **Fix.** The refusal says to upgrade the command.
- **Test.** `test_upload_identity.py`: `test_the_loader_of_release_0_2_0_is_told_to_upgrade`.
