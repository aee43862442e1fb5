# On a slow link, a plain picture in a new look was refused for good

**Found by** a model testing frames. **Fixed where the sketch comes within about 100 ms.**

**How it showed.** On 5 Mbit/s, smooth pictures of 720² at 500 ms and of 1024² at 1 s were refused in 40 of 40 tries, though they would have fitted.

**Cause.** A new look's sketch is guessed at 1 byte a pixel, and a refusal teaches nothing.

**Fix.** A sketch that lacks time only for its guessed size, and is forecast to be ready well before the last moment for a refusal, is drawn on trial. It keeps no time on the gateway's link, starts no finer pass, and leads no other frame.
Its real size decides, and is remembered. If it has not come 50 ms before that moment, it is refused as before. All 40 then came in time.

**Cost.** A refusal for size takes a sketch's work, and comes later: after 15 to 22 ms instead of 3, in 20 tries with noise. Two unit tests that expected it at once now allow it 150 ms.

**Still open.** With slow or distant holders [no pixel exists in time](first-picture-in-new-colours.md).

**Tests.** `test_a_new_look_that_compresses_well_is_drawn_on_a_slow_stream`, `AnUnseenLooksSketchIsJudgedByItsRealSizeIfItComesSoon` and `ASketchThatFailsItsTrialIsRefusedInTimeWithALimitThatCarriesIt`.
