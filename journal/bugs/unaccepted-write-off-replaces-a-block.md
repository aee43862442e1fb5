# A write-off that still needed `--accept-loss` let a refused upload replace a saved block

**Found by** a model testing the operator's tools.

**How it showed.** A block's three holders were written off, and then started. It read as the bytes of an earlier upload that had got a 503.

**Cause.** Copies without a receipt waited only for holders that were not written off.

**Fix.** They also wait while the write-off needs accepting. Copies with a receipt come back as before.

**Cost.** None.

**Test.** `test_rival_evidence.py::test_a_write_off_that_needs_accepting_lets_no_unconfirmed_copy_in`.
