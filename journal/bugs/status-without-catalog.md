# Without the catalog, the status and metrics say that no block is short

**Found by** the testers of operators' tools, models, in 0.2.0.

**How it showed.** With three members and all holders of a block dead, `dlvr_blocks_unreadable` stayed 0.

**Cause.** Gateways repeated the director's last report, whatever its age. A new director also reported 0 before it had checked any disk.

**Fix.** Each gateway also counts the blocks of the holders that it finds down, and gives the larger figure. `repair.current` says whether the catalog works, and the present director has checked every holder that is up.
If not, a 0 is shown as `?`, and is NaN in the metrics.

**Cost.** While any holder is down, each gateway passes over the block tables every 2 s, on a worker.

**Tests.** `test_status.py`: `test_without_the_catalog_no_figure_claims_that_all_is_well`.
