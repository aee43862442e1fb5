# A writer could void everyone's tokens by repeating a load

- **Found by.** A model testing disks.
- **How it showed.** After `dlvr ingest --fill 9999 --fill 9999` had run twice, the next holder to restart made the catalog count as lost.
- **Cause.** Descriptions were ordered by their numbers of timesteps and fill values. The repeat dropped a duplicate, so the holders' older note looked newer. For the same reason a recovery forgot `dataset move`.
- **Fix.** Every edit raises a stamp, which orders the descriptions.
- **Cost.** Two more fields in the record.
- **Test.** `tests/cluster/test_generations.py`: `test_a_repeated_description_is_no_sign_of_a_loss` and `test_an_edit_that_adds_nothing_outlasts_the_catalog`.
