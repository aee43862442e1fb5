# Lists of mesh blocks loaded as a volume

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** FLASH's and Athena++'s files loaded, or the advice made their blocks timesteps.
- **Cause.** Only an array's shape was looked at.
- **Fix.** Both loaders know these codes' marks, refuse, and point to `from_yt`.
- **Test.** `tests/cluster/test_importers.py`: `test_lists_of_mesh_blocks_point_to_yt`.
