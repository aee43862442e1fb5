# A damaged Zarr chunk gave a traceback

- **Found by.** The clients' tester, a model, as a lead.
- **How it showed.** `python3 -m dlvr ingest` ended with the codec's own error.
- **Cause.** Errors in opening a file were caught, but not those in reading its values.
- **Fix.** Any error in reading is a `BadVolume` that names the file, and all is read before anything is sent.
- **Test.** `python/tests/test_readers.py`: `test_a_damaged_zarr_chunk_is_bad_input`.
