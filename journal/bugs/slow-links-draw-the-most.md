# Fast holders on narrow links cost more than switching them off

**Found by** a tester of 0.2.0, a model.

**How it showed.** A tenth of the holders on 5 Mbit/s cost 16 dB. Without them it was 1 dB.

**Cause.** Work went by the processor's speed alone, and a holder never handed back what its link could not carry.

**Fix.** [Holders measure their links](../measuring.md#the-link) and hand such work back, and plans allow for them.

**Tests.** `PlannerTest.AFastHolderBehindANarrowLinkGetsLittleWork`, `DrawQueueTest.HandsBackWhatItsLinkCannotDeliverInTime`, `test_measuring.py`.
