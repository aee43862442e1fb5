# Transfers on a shared slow link timed out while their bytes moved

**Found by** the storage tester and the clients' tester, both models.

**How it showed.** With holders on 5 Mbit/s a region was never built. In 0.2.0 an upload through a gateway on 100 Mbit/s was refused, and stored up to 12 copies of a block.

**Cause.** Each call was given a time for its own bytes, as if it had the link alone. Calls that shared one timed out together, and were sent again while the first bytes still flowed.

**Fix.** Pacing uploads by the gateway's link had already cured the second. For the whole kind, `Connection::transfer` times out only after a spell in which no bulk
arrives, and none leaves ahead of the request. Every bulk call of a gateway uses it, as do copies between holders. A put's substitute waits while its holder is storing other puts.
Loans keep a fixed time, since their frame has one.

**Cost.** A call that hangs is found out later while other bulk keeps coming from the same holder.

**Tests.** `ATransferOutlastsItsPatienceWhileItsBytesMove`, `ATransferThatGetsNoAnswerTimesOutThoughOtherLanesAreBusy`; `test_bulk_work.py::test_an_upload_through_a_narrow_gateway_makes_three_copies`.

**What failed.** At first any bulk from a holder counted as progress of a put, and of a hedged read. The frames' tester, a model, froze one disk beside a reader, and uploads then took 30 s in place of 3.
Now only a stored put counts. `test_a_put_passes_over_a_holder_that_only_reads` holds that. Reads have [a rule of their own](reads-sent-three-times.md).

**Not chosen.** To count all bytes that leave would let a holder with a hung disk take puts for ever.
