# Files were renamed before they were synced

- **How it would show.** After a power cut, a gateway's note of the catalog, a key or a saved picture is empty. It was found by reading.
- **Cause.** `write_private_text` left syncing to its callers, who could only do it after the rename. A restore, the commands'
  output files and Python's did the same.
- **Fix.** Each syncs its draft first. A switch for callers that do not care was left out, since the wrong choice is silent.
- **Test.** `tests/cluster/test_renames.py` runs a cluster, commands and Python under a library that logs every rename.
