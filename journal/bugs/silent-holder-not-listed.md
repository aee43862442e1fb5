# A holder that is silent for a second is left out of a block's holders

**Found by** a model checking a record of requests against the promises.

**How it showed.** `…/holders` named two of three while the third was throttled.

**Cause.** No answer counted as no copy.

**Fix.** A holder whose connection stands is asked again until it has been silent for 5 s. One that is up and does not answer in 10 s gives a 503 `holder_busy`.

**Cost.** The call takes up to 6 s just after a holder has stalled.

**Test.** `test_without_the_catalog.py`: `test_a_holder_that_is_silent_for_a_moment_is_listed`.
