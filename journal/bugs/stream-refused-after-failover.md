# A stream is refused after a failover at peak load

**Found by** the full run of the tests, once.

**How it showed.** With one of three gateways paused, Python's stream moved to another and was refused, with a suggested limit of 17,690 ms.

**Cause.** Unknown. That figure is six times the 2.9 s that were probably left, which fits a frame that reached its end with no picture. The run had no debug log.

**Still open.** It did not come again in 138 runs of that test, 48 of them with one core for each cluster. Under that load 0.4.0 failed 4 of 48, in other ways. Next, look at when a sketch is dropped for orders that [seem not to have arrived](timeouts-of-work-that-never-came.md).

**Test.** `test_every_client_has_a_picture_in_time[10-1536-pause]`, unchanged.
