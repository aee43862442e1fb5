# Overlapping back-ups spoil the good file, with exit code 0

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** A slow back-up ran while another to the same file was started and interrupted. The slow one exited with 0, and its file could not be restored.

**Cause.** etcdctl writes to the fixed name `FILE.part`, and nothing checked the result. Beside it, a failed `waitpid` counted as a child's success, as it does when `SIGCHLD` is ignored.

**Fix.** Each back-up writes in a folder of its own, makes a trial restore, syncs, and only then renames. A child's status is always collected. `restore` can run as root, and gives the files to the owner of `data_dir`.

**Cost.** A back-up needs room for three snapshots, and the time of a restore. One that is killed leaves its `FILE.part-…` folder.

**Test.** `test_catalog.py::test_a_backup_replaces_the_last_one_only_with_a_whole_file`.
