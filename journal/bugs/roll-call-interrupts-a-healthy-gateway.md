# A healthy gateway hung up on its users when another ended its session

**Found by** the tester who recorded clients' requests, a model.

**How it showed.** A holder died, and one gateway was restarted during the grace period. 10 s after the other's grace period, it closed streams and sent late,
black frames for half a second. The catalog was 150 to 280 ms away.

**Cause.** Its own grace period had begun anew, so it still listed the holder, and the roll call ended its session. It gave up its lease at once, and a new
session takes three round trips.

**Fix.** It serves out the lease that it had from its last reading of the catalog before the ending. That is safe: the ending takes a whole term to
settle, and until then every revocation waits for the old session. A gateway that is retired, or told of another catalog, still stops at once.

**Test.** `test_a_gateway_serves_on_while_it_replaces_a_session_that_another_has_ended`
