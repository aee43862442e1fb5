# Blocks that have moved are said to have no live copy

**Found by** a model checking a record of requests against the promises.

**How it showed.** A dataset was moved while one gateway lacked the catalog. With every holder up, reads and reductions there gave `no_live_copy` for up to 62 of 216 blocks.

**Cause.** The gateway asked the holders that it remembered, and took their answer for the cluster's.

**Fix.** `no_live_copy` needs current places. Otherwise the reason is `from_memory`, and clients ask another gateway.

**Cost.** `allow_missing` is refused while blocks are missing and the catalog is down.

Frames had [the same bug](frames-from-memory.md).

**Test.** `test_without_the_catalog.py`: `test_blocks_are_not_called_lost_from_remembered_places`.
