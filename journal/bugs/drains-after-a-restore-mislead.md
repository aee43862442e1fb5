# Drains between a restore and its recovery did not say what was needed

**Found by** the storage tester, a model.

| how it showed | cause | fix | test in `test_drain.py` |
|---|---|---|---|
| A holder died during its drain, which exited with 0. Uploads then got a 503 for it. | [On purpose](unfinished-drain-counts-as-gone.md), such a holder is not released, but nothing said so. | The drain's last remark and the manual say to drain it once more. | `test_a_drain_says_if_a_recovery_still_waits_for_its_holder` |
| A drain waited for ever "for holders that are down", while all were up. | The catalog had forgotten a deletion, so blocks with no copies were on record. | The remark names `dlvr recover`, which ends the wait. | `test_a_drain_that_waits_for_a_forgotten_deletion_names_the_recovery` |

**Not built.** To release the first holder all the same. It may have the only copy of a forgotten block, and the operator asked for the drain while it was up.
