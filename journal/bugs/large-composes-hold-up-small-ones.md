# Composing a large frame held up small ones

**Found by** a reader of 0.2.0's code, a model.

**How it showed.** By reading: an interactive frame could wait past its limit.

**Cause.** Frames were ranked and composed in one pool, first come first served.

**Fix.** PNGs are made in order of deadline, a band of 32 rows at a time.

**Tests.** `DeadlinePool.APressingPictureGoesBetweenTheBandsOfALargeOne`.
