# `keys init --set` accepted `revoked` and `data_dir`, and dropped them

Found by the operator tester, a model. The issued configs had neither, so a node that was meant to be shut out was let in.

**Cause.** Only some keys were copied from the site's settings. **Fix.** Every key is either passed on, or refused because each node has its own.
A shared `data_dir` gets a folder for each role. It costs nothing.

**Test.** `test_deploy.py::test_a_shared_setting_reaches_every_node_or_is_refused`.
