# Two Dask arrays were refused as two fields

- **Found by.** The clients' tester, a model.
- **How it showed.** Their fields were named like `mul-06cbef…`.
- **Cause.** Dask's `name` is a key in its graph.
- **Fix.** A name of that form counts as none, through xarray too.
- **Test.** `test_volume.py`: `test_the_key_of_a_dask_graph_is_no_field`.
