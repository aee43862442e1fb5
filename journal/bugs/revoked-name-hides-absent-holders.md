# One revoked holder blinds a recovery to the absent ones

**Found by** the operator tester, a model, before the release of 0.3.0.

**How it showed.** A holder was revoked that had never joined, or that a restored catalog had forgotten. Later `dlvr recover` exited with 0 while all three holders of a block were down, and other bytes replaced that block.

**Cause.** Such a holder has no address. Reading a holder's list of holders stopped at the first bad address, so all later entries were dropped in silence.

**Fix.** A retired or revoked entry needs no address, and any other bad entry is left out alone. It costs nothing.

**Test.** `test_forgetful_catalog.py::test_a_revoked_name_hides_no_absent_holder_from_a_recovery`.
