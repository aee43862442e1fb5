# One holder that cannot start keeps `dlvr up` from starting any node

**Found by** a model, while following the manual's recovery steps with a holder down.

**How it showed.** `dlvr up` reported the holder, and killed every node that it had started. The manual told the operator to start each of the others by hand.

**Cause.** A first start that fails should leave nothing running, and the same rule was applied to a cluster that already had data.

**Fix.** In a cluster that has served before, the other nodes keep running. `up` still prints the holder's log and exits with 1, so scripts notice.

**Test.** `test_launch.py`: `test_up_leaves_the_others_running_if_a_holder_cannot_start`.
