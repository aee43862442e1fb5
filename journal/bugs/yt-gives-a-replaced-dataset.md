# yt gave the dataset of a file that had been replaced

**Found by** a developer, a model.

**How it showed.** A second load in one Python process read the old output.

**Cause.** `yt.load` keeps datasets by their path for as long as anything refers to them.

**Fix.** The loader chooses yt's class and makes the dataset itself.

A tester, a model, then found that yt also remembers which files an output of RAMSES has. `--follow` never loaded one that it had seen before its gas was written. Each opening now has an identifier of its own.

**Test.** `test_a_replaced_file_is_read_afresh` and `test_ramses_is_read_afresh_once_it_has_written_its_gas`.
