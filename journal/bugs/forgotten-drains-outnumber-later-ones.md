# A drain or cancel that the catalog had forgotten undid a later one

**Found by** the tester of the fixes to tokens, a model. The storage developer, a model, found the second form.

**How it showed.** The catalog went back to old images. The operator cancelled a drain, and it came back when a node that remembered two drains started. Likewise a remembered cancel ended a new drain.

**Cause.** A holder's drains were ordered by their count, and a catalog that has gone back counts the same numbers again.

**Fix.** As for [revocations](revoked-before-a-memory-is-read.md): each drain and cancel adds a random word to the holder's record, even if it changes nothing. A memory is recorded again only if its words continue the catalog's.

**Cost.** Nine bytes for each such call, and a commit for one that changes nothing.

**Not built.** To order them by the gateways' clocks. One that runs ahead would make a forgotten order beat all later ones.

**Limit.** If the catalog goes back twice to the same images, and two memories differ, the first to be read wins.

**Tests.** `test_record_copies.py`: `test_what_is_undone_before_a_copy_is_read_stays_undone`, `test_a_forgotten_cancel_does_not_end_a_later_drain`.
