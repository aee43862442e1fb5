# Admission ignores the queue for the encoder

**Found by** a tester, a model.

**How it showed.** 45 users asked for 3072x3072 together of one core. All were admitted, and 30 were late by up to 1.5 s.

**Cause.** A frame counted only its own picture's time, and the wait for others was then taken for a cost of each megapixel.

**Fix.** Admission counts the pictures that are due before a frame, at the pace that the encoder has lately had. See [the design](../gateway-under-pressure.md).

**Test.** `StalledGateway.FramesForWhichTheEncoderHasNoTimeAreRefusedAtOnce`.
