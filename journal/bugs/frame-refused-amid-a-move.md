# A small frame was refused while its dataset moved

**Found by** the test suite, on cores that another run of it shared. **Open.**

**How it showed.** The last line of `test_a_frame_from_remembered_places_blames_no_healthy_holder` asks two gateways for 96² pixels within 10 s. Once it was refused, with a suggested limit of 15,379 ms. 48 more runs, 24 at a time, all passed.

**Cause,** inferred and not shown, since the logs were gone. The gateway without a catalog takes 2.5 s to refuse, so the other is asked with about 7.4 s. Twice that is what `Scheduler::advance` suggests for a failing sketch.
With so much time left, a sketch fails only through `Pass::is_stuck_`: a piece came back and was not placed again at once.

**Not tried.** No fix was made, and the test is unchanged. It has no expected failure, since nothing repeats it.
