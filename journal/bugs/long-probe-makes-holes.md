# With distant holders, a short frame that met the gateway's probe had holes

**Found by** the tester of the frames' fixes, a model. **Open.**

**How it shows.** With 12 holders 300 ms away and a gateway of 30 Mbit/s, 6 of 73 frames with a limit of 500 ms lacked most of their blocks on an idle cluster. At 1000 ms they were whole.

**Cause.** Since the probe is sized by the round trip, it is two round trips of filler, on a lane ahead of floors. Admission does not know of it.

**Not tried.** To count a long probe's bytes in the link's backlog would have such frames refused.

**Test.** None yet.
