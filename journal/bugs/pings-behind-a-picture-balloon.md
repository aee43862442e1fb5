# Frames were late behind the gateway's own pings

**Found by** the tester of the promises, a model.

**How it showed.** On a steady link of 6 or 7 Mbit/s, with no fault, 2 or 3 of 114 frames came 20 to 114 ms past their time if the client asked as soon as its stream opened.
13 to 19 of 20 such streams got a round of 128 KB of pings, which held the link for 175 ms.

**Cause.** A round that waits behind a picture is dated by a forecast of when that picture will have left, at the presumed 5 Mbit/s. On any wider link its first pong came
before that date. The probe kept the negative round trip, and cast a negative size to an unsigned one, so the next round was the largest.
By reading, the same forecast could give a round trip that was positive but too short, which the stream then believed. And it could overrate the link of a client that answers only the last of several pings.

**Fix.** A transfer that waited can show no shorter a round trip than is known. It is dated from its first pong. A frame that waited and has no first pong is not timed.
The tester's case then had no late frame in 114, and no large round, at either rate.

**Cost.** A round trip that is overestimated is corrected only by a transfer that did not wait.

**Test.** `test_a_round_of_pings_behind_a_picture_grows_no_faster_than_any_other`, whose rounds were of 8, 8 and 1,032 pings. The two forms that were found by reading have no test.
