# A write-off took effect after its 503

**Found by** a model reading the recovery.

**How it showed.** A write-off with `accept_loss` was refused while its transaction was held up on the way to the catalog. When that arrived, the loss counted as accepted.

**Cause.** It was sent without the lease that [limits other changes](late-deletion.md).

**Fix.** It goes through `edit_in_time` too.

**Cost.** One more call to the catalog.

**Test.** `test_late_calls.py::test_a_write_off_that_was_refused_does_not_happen_later`.
