# A restore gives a name back to a dataset that was deleted and kept

**Found by** a tester, a model.

**How it showed.** A dataset was deleted, and its name was loaded again. After a restore the first was hidden, and was kept as `NAME-ID`. A second restore of the same back-up served the first one's voxels under the name, and renamed the second.

**Cause.** Keeping turns the holders' notes of the deletion into notes that it was overruled. A recovery did nothing about those, so the back-up's record kept the name.

**Fix.** If holders know of an overruled deletion that the catalog lacks, that dataset has given up its name once. It yields the name to any other dataset that the recovery finds under it.

**Test.** `test_a_restore_leaves_a_name_with_the_dataset_that_took_it_from_a_kept_one`.
