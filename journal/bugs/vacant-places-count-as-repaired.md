# After a recovery, a lost holder counted as replaced at once

**Found by** a model testing the operator's tools.

**How it showed.** A holder was lost with the catalog, written off and revoked. The catalog was lost again before repair had ended. Writing off a block's other two holders needed no `--accept-loss`, and other bytes replaced it.

**Cause.** A revoked holder counted as replaced, and an emptied one as refilled, once it lacked no copy on record. A recovery records a lost copy as a vacant place, which names no holder.

**Fix.** Neither is noted while any block has a vacant place.

**Cost.** A block that repair cannot copy keeps all such holders counting, so a later recovery asks sooner for `--accept-loss`.

**Test.** `test_former_holders.py::test_it_still_counts_after_a_recovery_has_left_its_places_vacant`.
