# A frame could wait past its limit before the scheduler saw it

**Found by** a model testing a slow catalog, for the token, and a developer, a model, reading the code, for the rest.

**How it showed.** With reads of the catalog delayed by 3 s, a frame with a limit of 300 ms and a token that the gateway did not know had no answer for 3 s or more.

**Cause.** The token was looked up before the request, and so its limit, had been read. The waits for places and summaries then counted from their own beginning, and the wait for a histogram could have no end. The waits for a lapsed lease, of 0.5 s, and for holders' revocations after a restore, of 3 s, did not know the limit either.

**Fix.** Each of these ends 100 ms after the limit at the latest, counted from the request's arrival. If a token's look-up is slow, the gateway reads the request to learn that time, and then answers `catalog_down`.

**Cost.** A mistyped token gets that 503, and not its 401, if the catalog is slower than the frame's limit. While the catalog is slow, a client with no valid token can have 256 kB read and parsed, on one thread for all such clients.

**Still open.** Such a refusal is within the limit, but not within 200 ms. No design can do that for [tokens](unknown-token-waits-for-the-catalog.md) or [summaries](frames-wait-for-the-catalog.md) without refusing needlessly.

**Test.** `test_one_clock.py` has the token, the lease and the restore. No test holds up a histogram, or two waits in a row.
