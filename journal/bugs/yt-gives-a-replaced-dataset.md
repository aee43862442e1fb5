# yt gave the dataset of a file that had been replaced

**Found by** a developer, a model.

**How it showed.** A second load in one Python process read the old output.

**Cause.** `yt.load` keeps datasets by their path for as long as anything refers to them.

**Fix.** The loader chooses yt's class and makes the dataset itself.

**Test.** `test_a_replaced_file_is_read_afresh`.
