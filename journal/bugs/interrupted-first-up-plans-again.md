# Ctrl-C in the first `dlvr up` spoiled the folder

**Found by** the tester of the operator's tools, a model.

**How it showed.** The same command again waited for 140 s and failed, also after `dlvr down`.

**Cause.** A folder counted as new until `cluster.json` was written, which is after the nodes are started. So new ports were planned, while the members had founded their catalog on the old ones.

**Fix.** It counts as new only until its plan is written.

**Test.** `test_up_goes_on_with_the_nodes_of_a_first_up_that_was_interrupted`
