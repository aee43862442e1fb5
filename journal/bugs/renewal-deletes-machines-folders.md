# `keys renew` deleted the data of nodes that ran in the site's folder

**Found by** a model testing the operator's tools.

**How it showed.** In a rehearsal, each node had its `data_dir` under `site/machines`. A renewal deleted every copy and the catalog. With the data elsewhere, it deleted owners' limits, so a paused holder worked again.

**Cause.** It removed `machines` whole before it issued the folders anew.

**Fix.** It removes only the files that it issues, and folders that are then empty.

**Test.** `test_operator_commands.py::test_a_renewal_removes_only_what_it_has_issued`.
