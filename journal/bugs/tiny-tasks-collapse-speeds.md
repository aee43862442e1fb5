# After one frame of many tiny tasks, an idle fleet refused others

**Found by** a tester of 0.2.0, a model.

**How it showed.** Holders' measured speeds fell a hundredfold, and frames were refused for up to 23 s.

**Cause.** Speed was counted effort over wall time, and the count missed each task's overhead.

**Fix.** [Speed comes from a fixed probe](../measuring.md#speed), and orders share one review of the queue.

**Tests.** `test_measuring.py::test_tiny_tasks_and_a_costly_transfer_function_leave_holders_as_fast`.
