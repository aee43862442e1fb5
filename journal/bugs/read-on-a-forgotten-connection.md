# A Python read hung for 30 s on an idle connection that a firewall had forgotten

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** `client.slice` took that long with three gateways well. Its answer was right.
- **Cause.** The gateway was checked on another connection, so the call was taken to be merely slow.
- **Fix.** A call with no time limit reuses a connection only within a second of its last use. On Linux it also starts
  anew if TCP gets no acknowledgement for 3 s.
- **Cost.** Two round trips more for such a call after a pause, over HTTPS.
- **Test.** `tests/cluster/test_python_failover.py`:
  `test_a_read_does_not_wait_on_an_idle_connection_that_has_been_forgotten` and
  `test_a_read_leaves_a_connection_whose_packets_are_dropped`.
- **What failed.** The first rule alone missed a connection that dies between two quick calls.
