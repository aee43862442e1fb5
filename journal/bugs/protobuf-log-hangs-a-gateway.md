# Malformed calls hung a gateway whose log was stalled

Found by the rights tester, a model. With standard error a pipe that nobody read, 288 ingest plans with a name that was not UTF-8 hung the gateway.

**Cause.** Protobuf wrote a line for each straight to standard error, from the event loop.

**Fix.** Its lines go through the node's logger, at the level `debug`, since anybody can cause them. It costs nothing.

**Test.** `test_bad_calls.py::test_malformed_messages_do_not_wait_for_a_stalled_log`.
