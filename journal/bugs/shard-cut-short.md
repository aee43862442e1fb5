# A Zarr shard that was cut short could load wrongly

- **Found by.** The clients' tester, a model.
- **How it showed.** The load ended well, with wrong voxels.
- **Cause.** zarr takes an empty shard for an absent one, and hands Blosc what is left of a chunk, which reads past its end.
- **Fix.** Before a shard is read, its index must be whole, and every chunk that it lists must lie within the file.
- **Test.** `test_readers.py`: `test_a_shard_that_is_cut_short_anywhere_is_refused`.
