# Three kinds of gap pass the narrowed rules of loading

**Found by** a model trying to break the fixes of loading.

**How it showed.** A lost Zarr chunk three decades below the rest of its field was saved as zeros through Dask, and so was half-written NetCDF through xarray. Shorts with a `valid_range` up to 65534 lost their upper half. 0.4.0 does the same.

**Cause.** The first rules caught these, but refused sound files too, and were narrowed.

**Still open.** The shorts are ambiguous, and should be refused. The other two need the file behind the array.

**Test.** None yet.
