# A recovery records a refused upload in place of the saved one

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** A refused upload left one copy, and other bytes were then saved on three other holders. The catalog was lost, and `dlvr recover` ran before those three had joined. It recorded the refused bytes, and exited with 0.
By reading, the saved ones would have been dropped 30 days later.

**Cause.** One copy is enough for a recovery, which is right only if few holders are missing. A new catalog could not know who was missing.

**Fix.** Each holder keeps the list of all holders. A recovery puts the missing ones on record, and stops while absent holders lie in three groups. The operator starts them, or drains those that are gone.
Since that may be a mistake, a catalog that has been recovered never drops other content.

**Cost.** Each holder is sent the list, at 30 bytes a holder, when one joins, moves or is drained. After a recovery the losers of races stay until their dataset is deleted.

**Test.** `test_forgetful_catalog.py::test_a_recovery_waits_for_holders_that_may_have_all_copies`.

**Not built.** A warning at the next run comes too late, since reads have been wrong by then. Asking for three copies would lose blocks that have lost two, and a refused upload can have three as well.
