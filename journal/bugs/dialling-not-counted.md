# From far away, Python was late whenever it had to open a connection

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** At 150 ms over HTTPS, with a limit of 1 s, `progressive` was late five times of five. `dlvr render`
  had the same flaw after a failover.
- **Cause.** The limit was written into the request before the handshakes, which took two or three round trips of it.
- **Fix.** It is written once the connection is open, less the time that has gone, if that is over 50 ms and a hundredth
  of it.
- **Cost.** Such a frame's manifest has the shorter limit.
- **Test.** `tests/cluster/test_passing_over.py`: `test_opening_a_connection_comes_off_the_limit`.
- **What failed.** A refusal's suggested limit was then too short by the dialling, for ever. Python adds that to it:
  `test_a_suggested_limit_allows_for_opening_a_connection`.
