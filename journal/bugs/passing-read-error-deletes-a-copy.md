# One read error deletes a copy

**Found by** a reviewer of saved data, a model, by reading 0.2.0.

**How it showed.** By reading: one `EIO` made a holder delete the copy, and a lack of file descriptors was reported as an absent copy.

**Cause.** Every failed read counted as damage.

**Fix.** A passing error fails only that call. A copy that stays unreadable is reported, so that repair replaces it, and its bytes are kept.

**Cost.** An unreadable copy takes room until it is replaced.

**Tests.** `StoreTest.APassingErrorDestroysNothingAndIsNotCalledAbsence` and `StoreTest.ALastingReadErrorHasTheCopyRepairedButKeepsItsBytes`.
