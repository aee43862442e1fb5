# `dlvr ingest` gave up though three groups had healthy holders

**Found by** the storage tester, a model.

**How it showed.** With one group's disks read-only, a load of 120 small timesteps ended at the 25th.

**Cause.** The loader stopped after four rounds that saved nothing, even if each had ruled out another holder.

**Fix.** To rule out a holder counts as progress. Holders are finite, so it still ends.

**Cost.** A loader that reaches no holder at all tries more of them before it says so.

**Test.** `test_a_loader_finds_the_one_good_holder_of_a_group`
