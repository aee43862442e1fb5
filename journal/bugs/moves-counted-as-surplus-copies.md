# A test took moved cubes for an upload's surplus copies

**Found by** a model running the tests on busy cores.

**How it showed.** `test_an_upload_through_a_narrow_gateway_makes_three_copies` counted 3.67 copies' worth of bytes, for at most 3.5.

**Cause.** Under `dlvr up`, holders below half their share are filled after 20 s, and a cube that has moved keeps its old copy for 15 s. On busy cores the test lasts that long. Eight runs beside 24 busy loops on four cores gave 2.77 to 3.30 copies. No upload started a substitute. The one run that moved nothing gave 3.00, and the highest had moved 0.37.

**Wrong guesses.** That starved holders made the gateway start substitutes.

**Fix.** The test uses a site's grace period of 600 s, so nothing moves. Its bar is the same, and moves can no longer hide surplus copies in its baseline.
