# `install` lets a node leave its data for any folder that is not empty

**Found by** the third operator tester, a model, before the release of 0.3.0.

**How it showed.** The nodes had their data in `/srv/ROLE`, and the list of hosts said `data_dir=/srv`, which the manual seemed to allow. Every `install` succeeded, and the cluster came up empty. The old files stayed.

**Cause.** The script took any file in the new folder for the node's data. The manual did not say that only `--set data_dir` adds the role.

**Fix.** A new `data_dir` must have what a node of that role makes, unless the old one is empty. Its newest file must be no older than the old one's, since another tester, a model, got past the first check with a folder that the node had left long ago. The manual tells the two forms apart.

**Test.** `test_site_changes.py::test_a_folder_with_other_files_does_not_pass_for_a_nodes_data`.
