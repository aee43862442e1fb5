# A Python read hung for 30 s on an idle connection that a firewall had forgotten

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** `client.slice` took that long with three gateways well. Its answer was right.
- **Cause.** The gateway was checked on another connection, so the call was taken to be merely slow.
- **Fix.** A call on a reused connection starts anew if TCP gets no acknowledgement for 3 s. Only Linux has that
  setting. Elsewhere, a connection that is forgotten within its minute of reuse is still waited out.
- **Test.** `tests/cluster/test_python_failover.py`: `test_a_read_leaves_a_connection_whose_packets_are_dropped`.
- **What failed.** Reusing a connection only within a second missed one that dies between two quick calls, and made
  ordinary reads from far away nearly three times as slow.
- **Still open.** Behind a relay that acknowledges what it drops, the call cannot be told from a slow read, and asking again
  would double every slow read. `test_a_read_leaves_a_connection_that_a_relay_has_forgotten` is expected to fail.
