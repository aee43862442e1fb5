# `dlvr up` took a running 0.4.0 for its own release

**Found by** a model testing the operator's tools.

**How it showed.** On a running cluster of 0.4.0, the new `dlvr up --holders 4` started a holder that could not join, and exited 0 after "gw0 sees 3 of 4 holders".

**Cause.** It compares versions, and this code still called itself 0.4.0.

**Fix.** The version is raised as soon as a release is recorded. The same command now says to stop the old cluster first.

**Test.** `test_this_build_does_not_pass_for_a_release`.
