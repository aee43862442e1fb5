# A Python read hung for 30 s on an idle connection that a firewall or proxy had forgotten

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** `client.slice` took that long with three gateways well. Its answer was right. A frame with a long limit, from
  a client that knew one gateway, waited out that limit in the same way.
- **Cause.** The gateway was checked on another connection, so the call was taken to be merely slow.
- **Fix.** A call that is safe to repeat, and has had no header for 3 s on a reused connection, is made on a new one too. The first answer wins.
  A frame reuses no connection that has been idle for a second, if dialling takes at most a quarter of its limit.
- **Cost.** A read that is merely slow is made twice. So the wait grows to twice the slowest recent answer, and a 429 for the second call is not final. A frame after a pause loses one round trip, or two with TLS.
- **Tests.** `tests/cluster/test_python_failover.py`: `test_a_read_leaves_a_connection_whose_packets_are_dropped`, `test_a_read_leaves_a_connection_that_a_relay_has_forgotten`,
  `test_a_frame_leaves_an_idle_connection_that_a_relay_has_forgotten` and `test_a_slow_read_is_repeated_once_and_keeps_its_own_answer`.
- **What failed.** Reusing a connection only within a second missed one that dies between two quick calls, and made
  ordinary reads from far away nearly three times as slow. `TCP_USER_TIMEOUT` exists only on Linux, and misses a relay that acknowledges what it drops.
- **Short limits.** A frame with a limit under eight round trips was still `Late` once, since dialling anew would get many such frames refused. On an idle connection it now asks for `100 Continue`, without waiting for that. If none comes in a little over a round trip, the frame is asked for on a new connection too, and the first picture wins. Behind a proxy that withholds it, such a frame is drawn twice. `test_a_frame_on_a_sound_idle_connection_is_asked_for_once` guards the usual case.
- **Open.** Noticing the silence, dialling and asking take over three round trips, or four with TLS, so a shorter limit is `Late` once. That case of the test is an expected failure. So as not to spoil a living first call, a refusal of the second is not passed on.
