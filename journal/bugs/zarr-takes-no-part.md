# A Zarr folder could not be loaded in parts

**Found by** a tester, a model.

**How it showed.** `--part` was refused for a folder, and `--link-mbit` was ignored.

**Cause.** The program handed every folder to Python, as a plotfile.

**Fix.** It keeps those that have Zarr's metadata.

**Test.** `test_a_zarr_folder_is_loaded_in_parts`.
