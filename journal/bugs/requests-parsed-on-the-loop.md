# One user's large requests delayed everybody's frames

**Found by** a tester of 0.2.0, a model.

**How it showed.** A read token that kept within every limit delayed others' frames to 10 s.

**Cause.** Requests were parsed on the gateway's loop, and only their number had a rate.

**Fix.** [Threads of their own, and a rate of bytes](../sharing-a-gateway.md#the-loop).

**Tests.** `test_sharing_a_gateway.py`: `test_a_flood_of_large_requests_is_bounded_and_parsed_off_the_loop`, `test_oversized_stream_messages_are_refused_by_seq_at_a_bounded_rate`.
