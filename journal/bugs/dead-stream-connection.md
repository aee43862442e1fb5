# A Python stream whose connection died in silence was late for good

- **Found by.** The clients' tester, a model.
- **How it showed.** After a firewall forgot it, every request was `Late`, with both gateways well.
- **Cause.** The gateway was checked on another connection, and the silent one was kept.
- **Fix.** A stream that waits pings its own connection, and replaces it if nothing comes, or if a whole limit passes in
  silence. Idle HTTP connections are dropped after a minute, and after a timeout.
- **Test.** `tests/cluster/test_python_failover.py`: `test_a_stream_outlives_a_connection_that_dies_in_silence`.
