# Uploaded values passed for an expression's

**Found by** a model testing the core.

**How it showed.** A dump was appended to a dataset that was derived as `10 * u`. A repeated `derive` ended well, with 7 saved where the expression gives 20.

**Cause.** Uploads and appends did not look at `expression`, and a derivation skips whatever is saved.

**Fix.** A dataset that `derive` made takes neither.

**Still open** for one that 0.4.0 began. An upload is the only way to restore its lost blocks, whose bits `derive` may no longer give. It also looks just like a copy that a user made by repeating a description, which has to take uploads.

**Test.** `test_a_derived_dataset_has_only_its_expressions_values`.
