# An unfinished shard of Zarr loaded as zeros

- **Found by.** The clients' tester, a model.
- **How it showed.** 40% of the voxels were zeros, where the same array without shards was refused.
- **Cause.** Only the shard's file was looked for.
- **Fix.** The shard's index tells which chunks it has.
- **Test.** `test_readers.py`: `test_a_shard_that_was_only_begun_is_refused`.
