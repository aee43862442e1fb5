# `install` left a node's data behind if its `data_dir` line was edited by hand

**Found by** the operating tester, a model.

**How it showed.** The installed config had a comment after the path, other spacing, or a relative path, and the list of hosts named another folder. All holders restarted empty, and no block could be read. The old files stayed.

**Cause.** The script read only dlvr's own spelling, and took what it could not read for a folder with no data. Its check for dropped settings missed `key=value` likewise.

**Fix.** It reads any spacing and a comment, and stops if it still finds no absolute path. The other check takes any spacing too.

**Cost.** A rarer spelling must be rewritten before `install` goes on.

**Tests.** `test_site_changes.py::test_installing_leaves_no_data_behind_a_line_that_was_edited_by_hand`, `test_new_keys_drop_no_setting_that_was_added_by_hand`
