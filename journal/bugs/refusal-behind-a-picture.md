# A refusal waits behind the stream's last picture

**Found by** the tester who checks a record against the promises, a model. **Open.**

**How it shows.** On a steady 5 Mbit/s, a 404 took 758 to 1,042 ms in 3 of 4 tries, against 30 to 66 ms on an idle link.

**Cause.** A frame is one WebSocket message, and no other message may come between its fragments.

**Not tried.** The API fixes both the one message and the 200 ms, so only a stream that never sent over 125 kB at once on that link could keep both.

**Test.** `test_a_refusal_is_in_time_behind_a_picture`, an expected failure.
