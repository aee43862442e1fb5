# A gateway that woke from a pause drew from holders that had been drained

Found by the tester of clients' records, a model. While a gateway was paused, three holders were drained and switched off. For up to half a second after it woke, its frames
lacked blocks, and blamed those holders.

**Cause.** Holders renewed its lease before it had read the catalog, and they tell only of revocations. After the catalog was read anew, a frame also took an old table of places as it was.

**Fix.** In both cases a frame waits for the catalog, for up to a quarter of its limit.

**What failed.** At first every frame waited that long for a silent catalog too. The tester of the frames' fixes, a model, found that it could then no longer be refused, and came black.
Now a frame with a limit of up to 5 s gives a silent catalog about 50 ms (`test_a_gateway_that_wakes_without_the_catalog_still_refuses_in_time`).

**Cost.** If the catalog is out of reach too, longer frames lose a quarter of their time in the first 5 s after a lapse. A gateway that stays without the catalog still knows only the old places.

**Test.** `test_recalls.py::test_a_gateway_that_wakes_draws_from_where_the_blocks_are_now`.

## Beside a slow catalog

The tester of the known cases, a model, delayed the catalog's answers by 0.15 s. For about 0.5 s after the stall, frames then waited past their verdict, and those that did not fit came with holes.

**Fix.** A frame with a limit of up to 5 s waits for 80 ms, which leaves time to rank it. If the catalog is answering but has not been read by then, the frame is refused.

**Cost.** Until that read ends, frames are refused that the old places would have done for.

**Test.** `test_a_gateway_that_wakes_beside_a_slow_catalog_still_refuses_in_time`. With delayed answers it showed the bug only if one came in a frame's first 43 ms. Its answers now drip, so the catalog is always heard.
