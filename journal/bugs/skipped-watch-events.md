# A stalled gateway deletes acknowledged blocks as orphans

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** A gateway was stalled during uploads, and later became director. In 2 runs of 4 it dropped blocks that the other gateway had acknowledged.

**Cause.** etcd 3.4.23 can skip a slow watcher's events with no notice (its issue 17529). A copy that the gateway knew no record of was an orphan, and orphans were dropped.

**Fix.** Every write touches one key, whose version must rise by exactly one. At a jump the gateway reads the catalog again. A copy that is on no record is never dropped.

**Cost.** The blocks in flight of a loader that is never run again stay until their dataset is deleted.

**Tests.** `test_stale_reads.py::test_a_gateway_notices_events_that_its_watch_skipped`, and `test_damaged_catalog.py::test_copies_whose_record_is_missing_are_set_aside_and_taken_back`.

**Not built.** Keeping such copies for 30 days: see [evidence](../evidence.md).
