# Copies that an upload has put back count as lost for ten minutes

**Found by** the storage tester, a model, before 0.3.0.

**How it showed.** All holders were wiped, and the dataset was loaded again. The status went on calling its blocks unreadable, and a later loss was not repaired.

**Cause.** Such an upload changes no record, so the director learnt of it only at its next regular audit.

**Fix.** A holder with lost copies is listed again every 5 s.

**Cost.** One listing every 5 s while copies are lost.

**Tests.** `test_repair.py`: `test_copies_that_an_upload_has_put_back_count_again`.
