# A holder whose drain was under way counted as gone, so other bytes replaced its blocks

**Found by** the operator tester, a model.

**How it showed.** Three holders were being drained, and still had all their blocks, when an older back-up was restored. They started late. `dlvr recover` exited with 0, and other bytes got a 200 for all 8 saved blocks.

**Cause.** One flag meant both "is being emptied" and "is gone for good", and recoveries waited for no holder that had it.

**Fix.** A drain of a holder that is up also marks it as `emptying`, and recoveries wait for it like any other. The mark goes when `dlvr drain` has cleared its disk, or is run while the holder is down. Gateways' memories and holders' notes carry it.

**Cost.** One more commit at the end of a drain. A holder that was switched off without a finished `dlvr drain` must be drained again after a restore, as `dlvr recover` says.

**What went wrong.** At first a holder that died during its drain kept the mark, though the drain returned, as a tester, a model, showed. It now loses it, unless the catalog is in doubt:
a drain that runs through a restore must not release a holder whose blocks the catalog has forgotten. The test is `test_drain.py::test_no_recovery_waits_for_a_holder_that_died_before_its_drain_ended`.

**Test.** `test_unheard_holders.py::test_a_recovery_waits_for_a_holder_whose_drain_had_not_ended`. `test_a_stale_note_of_a_drain_hides_no_absent_holder` now lets its drain end, or its stale note would hide nothing.
