# A Zarr shard with a big-endian index was refused as cut short

- **Found by.** The tester of the loaders' fixes, a model.
- **Cause.** The check for shards that are cut short read every index as little-endian.
- **Fix.** It follows `index_codecs`.
- **Test.** `test_readers.py`: `test_a_shard_with_a_big_endian_index`.
