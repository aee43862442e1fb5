# Axes named (x, y, z) counted by some routes only

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Three routes of five transposed the volume.
- **Cause.** Each route had its own idea of a file.
- **Fix.** One description, whoever opened the file. See [importers](../importers.md).
- **Test.** `tests/cluster/test_importers.py`: `test_named_axes_count_by_every_route`.
