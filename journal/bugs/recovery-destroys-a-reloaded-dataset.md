# A dataset that is loaded again after a restore is acknowledged, and then destroyed

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** A dataset was deleted by mistake, a back-up was restored, and `dlvr ingest` loaded it again with exit code 0. `PUT`s got a false 503, and the next `dlvr recover` deleted the dataset.

**Cause.** The restored catalog served an id that the holders' notes called deleted. The loader's commit was turned down for that, but its next plan found the copies and asked for no notes.

**Fix.** Plans, commits, `PUT`s and appends are a 409, `not_recovered`, once any holder says that the dataset was deleted. If all that know are down, the upload succeeds. So a recovery keeps a dataset when holders in three
groups missed its deletion and one of them has blocks. It then replaces the others' notes, so that they take its blocks again.

**Cost.** Such a dataset comes back with a warning even if nothing was loaded. A deletion, creation or append waits up to 2 s for every live holder's note, and not only for three.

**Tests.** `test_forgetful_catalog.py`: `test_nothing_is_saved_in_a_dataset_that_a_recovery_would_delete` and `test_what_holders_saved_without_knowing_of_the_deletion_is_kept`.

**Not built.** Letting an upload revive the dataset needs an order between a deletion in one catalog and an upload in another, and nothing gives one.
