# The judges excused a gateway that ignored a stream, and blame of the wrong holder

**Found by** the review of the code, by a model.

**How it showed.** By reading. With `--gateways-may-fail`, requests that a running gateway never answered counted as lost. Unsent work could be blamed on a fourth holder, or on a stranger among fewer than three.

**Cause.** Silence alone was taken for a stall. The check of unsent work looked only at blocks with three or more names, and only for holders that were left out.

**Fix.** When a stream is silent past a deadline, `dlvr bench` calls its gateway. If that answers, and the stream stays silent for 300 ms more, nothing is excused. The names that are blamed and the block's live holders
together may be no more than three, or five where repair may have moved copies. `promises.py` rejects a `timeout` of a holder that had said long before that it lacks the blocks.

**Left as it is.** Any holder may draw from a region or from borrowed voxels, so only the holders' logs can show whether sent work named a right one. Holders are looked up for 16 blocks of a frame.

**Cost.** A user of `dlvr bench` leaves a silent stream up to 600 ms later.

**Tests.** `test_bench_does_not_excuse_a_gateway_that_is_up_and_ignores_a_stream`, `NameNoStrangerBesideOrInPlaceOfTheBlocksHolders`
