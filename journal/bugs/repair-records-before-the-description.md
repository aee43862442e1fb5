# Repair records a copy before its holder has the description

**Found by** a model reading the recovery.

**How it showed.** By reading. An old deletion drops whatever a holder has, unless its description outlives it.

**Cause.** Repair took the holder's answer to its order as the confirmation, and so skipped the step that sends the description.

**Fix.** It sends the description before the order.

**Test.** `test_repair_puts_no_copy_on_a_holder_without_the_description`.
