# A Python read hung for 30 s on an idle connection that a firewall had forgotten

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** `client.slice` took that long with three gateways well. Its answer was right.
- **Cause.** The gateway was checked on another connection, so the call was taken to be merely slow.
- **Fix.** A call with no time limit reuses a connection only within a second of its last use.
- **Cost.** Two round trips more for such a call after a pause, over HTTPS. A connection that dies within the second is
  still waited out.
- **Test.** `tests/cluster/test_python_failover.py`:
  `test_a_read_does_not_wait_on_an_idle_connection_that_has_been_forgotten`.
