# An unsettled change asks to start holders that run

**Found by** a tester, a model.

**How it showed.** A deletion that too few holders had noted told the admin to start one that was up.

**Cause.** The message named every holder that lacked the note.

**Fix.** If too few are up, it names those that are down. Otherwise it says that those it names are up, and have not written the note.

**Test.** `test_an_unsettled_change_asks_to_start_no_holder_that_runs`.
