# `dlvr recover` called a running gateway unreachable

**Found by** a model steadying the tests.

**How it showed.** After a restore with half of the holders down, the message named the gateway that gave it.

**Cause.** The silent session was that gateway's earlier one, from the back-up. We had blamed its wiped disk.

**Fix.** The message says so, and asks for the holders.

**Cost.** None.

**Test.** `test_recovery.py::test_a_recovery_keeps_a_name_whose_deletion_is_unsettled`.
