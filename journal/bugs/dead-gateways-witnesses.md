# With one gateway and one holder down, revocations can stay unsettled (open)

Found by the tester of the sessions, a model. Of three holders, one was away past the grace period when a gateway died. It came back, and another
died. Every deletion and revocation then got a 503 `unsettled`, though two of three holders were up. Before [sessions](../sessions.md) they got a 200.

**Cause.** The dead gateway's witnesses were the two holders of its last day. A roll call starts only when a holder is dropped, and by then the majority was gone.

**Not fixed.** A roll call should also start when the list grows, for every session whose list differs. Until then, `dlvr retire --write-off` is the way
out. Sessions stay, since without them a revocation could be acknowledged and not hold, which is worse than a true 503.

**Test.** `test_sessions.py::test_a_majority_of_todays_holders_settles_a_revocation_without_a_dead_gateway`, expected to fail.

The same tester found a second way, also open. A gateway that is rebooted or moved while half of the holders are down cannot end its own earlier session, so
revocations are `unsettled` until one returns or it is written off. An id in its locked `data_dir` could prove the earlier run dead, if a copy of that folder
can be told apart. `test_a_gateway_that_has_moved_does_not_wait_for_its_own_old_session` is expected to fail.
