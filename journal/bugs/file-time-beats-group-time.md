# A file's one `time` array beat the time of a timestep's own group

- **Found by.** The clients' tester, a model, by reading.
- **How it showed.** Every group of such a file got the file's time.
- **Cause.** Arrays were looked for in all groups before any attribute.
- **Fix.** An inner group's attribute comes first.
- **Test.** `tests/cluster/test_importers.py`: `test_a_groups_own_time_comes_before_the_files`.
