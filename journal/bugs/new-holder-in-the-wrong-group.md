# `dlvr up --holders` puts a new holder in the wrong group

**Found by** a developer, a model, from a lead of the storage tester, before the release of 0.3.0.

**How it showed.** A cluster of five holders in six groups gained a sixth holder, which went to the first group.

**Cause.** `up` took the number of groups from the nodes that were there.

**Fix.** The folder keeps the number that the first `up` was given.

**Cost.** None. For a folder of 0.2.0, repeat `--groups`.

**Test.** `test_launch.py::test_a_new_holder_goes_to_a_group_that_had_no_node`.
