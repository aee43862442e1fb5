# A test of blending assumed that its victim had finished no task

**Found by** a run of all tests on busy cores and a stalling disk: `test_the_gateway_takes_over_the_band_of_a_blender_that_fails[pause]` got the floor.

**Cause.** The test was wrong. It stopped the first holder that had a part of a band, and that holder draws too. What it has finished for its own band is lost with it, and then the floor is sent, as the manual says.
The test passed only if its signal came within the few tens of milliseconds before that.

**Fix.** The victim is a new holder with nothing to draw, and the assertions are the old ones. The old set-up is a second test, which asks for a whole frame and every promise.

**What failed.** A new holder was given regions at once, and drew from them. With no regions at all, the floor filled the link, and nothing was blended.
