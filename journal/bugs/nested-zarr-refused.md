# A whole Zarr store with nested chunks was refused as incomplete

**Found by** the tester of the loaders' fixes, a model.

**How it showed.** Version 2, with `/` between indices and no fill value.

**Cause.** The new check for absent chunks trusted the library's count, which is wrong for nested chunks.

**Fix.** Each chunk's key is looked up.

**Test.** `test_zarr_with_nested_chunks_is_whole_until_one_goes`
