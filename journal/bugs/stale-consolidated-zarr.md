# zarr 3 loaded an array as it was when its store was consolidated

- **Found by.** A lead of a model testing the clients and file formats.
- **How it showed.** An array that had grown since was loaded without its new part.
- **Cause.** zarr 3 prefers a group's copy of its members' metadata, which later writers leave as it was.
- **Fix.** Groups of a local store are opened without that copy. An array that the user opens is taken as it is given.
- **Test.** `test_zarr_that_has_changed_since_it_was_consolidated`.
