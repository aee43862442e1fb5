# Three kinds of gap passed the narrowed rules of loading

**Found by** a model trying to break the fixes of loading.

**How it showed.** A lost Zarr chunk three decades below the rest of its field was saved as zeros through Dask, and so was half-written NetCDF through xarray. Shorts with a `valid_range` up to 65534 lost their upper half. 0.4.0 does the same.

**Cause.** The first rules caught these, but refused sound files too, and were narrowed. No rule on values can serve both: adding a second field hides a gap altogether.

**Fix.** The stores and files that an array still refers to are asked instead. Negative shorts under such a range are refused until `--fill` says what they are. An array in memory has no way back to its store, so it needs `origin` if it names `bounds`, and `sparse=True` if zarr 2 read it with no fill value.

**What failed.** Letting an array of an incomplete NetCDF file pass if it holds no zeros. Its test failed now and then, since a chunk that was not filled reads as stale memory.

**No fix.** Twice an unwritten short can be identical to an array that was never in a file, if it has no coordinates. Only refusing every such array would catch it. Arithmetic on Zarr that is already in memory is still judged by its values. Huge stores [took another fix](stores-judged-by-one-timestep.md).

**Cost.** A list of the store's chunks for each timestep, and one more read of a volume if some are absent. A computed array is refused even if the gap lies in a part that it does not read.

**Test.** `test_computed_arrays.py` and `test_stated_facts.py`.
