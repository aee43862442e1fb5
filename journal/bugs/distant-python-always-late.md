# Python gets no frame from a distant, healthy cluster

**Found by** a model testing the clients.

**How it showed.** At 280 ms, with six gateways, 12 of 12 frames of 1 s were `Late`.

**Cause.** Its patience with a gateway ignored the round trip, so it left one after another.

**Fix.** Patience grows by two round trips, as earlier calls have shown them.

**Wrong guess.** That one round trip would do. Through a tunnel, the handshake's falls into the same wait.

**Still open.** A client's very first call knows no round trip: see [link-measured-outside-the-limit](link-measured-outside-the-limit.md).

**Test.** `test_python_allows_for_the_round_trip_before_it_leaves_a_gateway`.
