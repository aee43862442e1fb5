# An unwritten time moved the last output to the front

**Found by** a tester, a model.

**How it showed.** A time with no storage in HDF5, or with no chunk in Zarr, read as 0, or under zarr 2 as unset memory. The outputs were sorted by it.

**Cause.** Only the field was checked for gaps.

**Fix.** A time that has no storage, has the array's chosen fill value, or is a zero amid rising times, counts as not stated. zarr 2 reads an absent chunk as zarr 3 does.

**Test.** The first three of `test_unstated_facts.py`.
