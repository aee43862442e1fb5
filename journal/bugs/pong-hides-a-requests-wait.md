# A pong hides how long a request waited in a stalled gateway

**Found by** a developer in a test that failed now and then, and shown by the tester of the frames' fixes, both models. **Open.**

**How it shows.** A gateway is paused for 0.5 s, and a request and later a pong reach its machine. 5 of 10 frames with a limit of 1 s were 25 to 154 ms late, and none of 5 without the pong.

**Cause.** A request is dated by `TCP_INFO`, which tells only when the connection's last bytes came.

**What failed.** The kernel's own receive timestamps (`SO_TIMESTAMPNS`), in a probe with plain sockets. TCP merges the pong into the unread request's buffer, and keeps the later time: the request's first byte bore the pong's in 15 of 15 tries, at 200 to 20,000 bytes.
So the gateway cannot tell this from a request that came with the pong. To date it from the stall's beginning would cut short those that came at its end, and make their `timeout`s untrue.

**Test.** `test_a_request_that_waited_unread_for_too_long_is_not_refused[True]`, an expected failure.
