# Commands on a copy of a cluster's folder delete the original's data

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** `dlvr up` on a copy of a running cluster's folder succeeded, and `dlvr dataset delete` on the copy deleted the original's dataset. The latter needs no `up` at all.

**Cause.** The copy has the same ports and token, and whoever answered there was believed.

**Fix.** `up` starts nothing while a stopped node's port is taken. A command with `--dir` refuses if none of the folder's gateways runs, and yet something answers at their URLs.

**Cost.** None.

**Test.** `test_launch.py::test_a_copy_of_a_cluster_leaves_the_original_alone`.
