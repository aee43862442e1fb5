# A loader's voxels land in a new dataset of the same name

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** A dataset was deleted and made again under a running loader. The loader exited with 0, and its remaining blocks were saved in the new dataset.

**Cause.** Each call named the dataset by its name alone.

**Fix.** Descriptions have an `id`, which loaders send with every call. A call for a dataset that has gone is a 409, `dataset_replaced`. A plain `PUT` stays with the dataset that its header met.

**Cost.** None.

**Tests.** `test_upload_identity.py`: `test_ingest_fails_when_its_dataset_is_made_again`, the same for Python, and `test_a_put_stays_with_the_dataset_that_its_header_met`.

**What failed.** Appends were [left out](late-append.md).
