# An old, nested Zarr store loaded as zeros

**Found by** a tester, a model.

**How it showed.** A store with chunks such as `0/0/0` and no `dimension_separator` was saved as zeros under zarr 2.

**Cause.** The check for absent chunks took either separator, and zarr reads only the stated one.

**Fix.** It asks for zarr's own key, and names the missing separator if the chunk lies under the other.

**Test.** `test_nested_chunks_that_zarr_would_not_find_are_refused`.
