# An older upload undid a deletion that was confirmed during a recovery

**Found by** a model reading the recovery's design.

**How it showed.** After a restore with four of seven holders up, a deletion got 200. The dataset came back with the other three.

**Cause.** A deletion covers the generations that its catalog knows, and only the absent holders knew the upload's.

**Fix.** A closed dataset cannot be deleted until every holder has been heard or written off.

*Wrong at first:* it waited for a whole pass, which reads every block, so a deletion got 503 though all holders were up. `test_a_recovery_goes_on_if_a_dataset_is_deleted_meanwhile` showed that on a busy machine. The deleting gateway now asks the holders itself.

**Cost.** Such a deletion gets 503 `recovering` while a holder is awaited. A holder that was written off can still undo one, and `dlvr recover` then warns.

**Test.** `test_rival_evidence.py::test_a_deletion_in_a_recovery_waits_for_the_holders_of_an_older_upload`. The model test now expects deletions during a recovery to hold.
