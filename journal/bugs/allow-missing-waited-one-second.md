# With `allow_missing`, blocks were given up after 1 s

**Found by** a model testing the core.

**How it showed.** A block's three holders restarted, and were away for 3 s. A plain reduction waited for them. With `allow_missing` it listed the block as missing after 1 s, where the manual says 10.

**Cause.** Such calls had a shorter patience, so that a series would not wait at each timestep.

**Fix.** The short patience ends the wait only if the block's holders have been down for 10 s, or say that they lack it.

**Cost.** Such a call takes up to 12 s after a failure, once.

**Test.** `test_reductions_under_faults.py::test_holders_that_restart_are_awaited_though_blocks_may_be_missing`.
