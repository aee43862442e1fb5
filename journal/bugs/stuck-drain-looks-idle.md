# A drain that cannot move anything stops uploads, and the status says "nothing to do"

**Found by** the testers of operators' tools, models, in 0.2.0.

**How it showed.** The only other holder of the group had long been dead. The drain was accepted, and waited for ever.

**Cause.** Dead holders counted among the groups that were left. The planner counted no work for a copy that had nowhere to go.

**Fix.** A drain is refused unless the holders that are up span three groups without it. Copies with nowhere to go are counted, and shown by the status, the viewer, `dlvr_copies_stuck` and the command.

**Cost.** A drain is refused while the only successor restarts.

**Tests.** `test_drain.py`: `test_a_holder_that_is_down_is_no_successor`, `test_a_drain_that_is_stuck_says_so`.
