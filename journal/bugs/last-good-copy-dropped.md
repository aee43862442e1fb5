# Clean-up drops a good spare copy, even the last, while the homes' copies are damaged

**Found by** the tester of data losses, a model, in 0.2.0.

**How it showed.** A holder came back after its blocks had been repaired. Their new homes had damage that nobody had read. The returning copies were deleted.

**Cause.** The homes confirmed from memory.

**Fix.** A spare copy goes only when all three homes have read theirs and checked it (`ReadBackBlocks`). A home that finds damage reports it, and the spare copy is then used for repair.

**Cost.** Three reads for each copy that is dropped, below frames. Space comes back more slowly: an audit reads for 20 s, and the next follows 15 s later. Holders of 0.2.0 do not know the call, so spare copies stay until they are upgraded.

**Tests.** `test_failing_disks.py`: `test_a_spare_copy_stays_until_the_homes_have_read_theirs_back`; `test_hidden_damage.py::test_a_returning_copy_is_not_dropped_for_damaged_ones`.
