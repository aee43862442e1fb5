# Deletions of 0.4.0 are never signed

**Found by** a model testing the operator's tools.

**How it showed.** After an upgrade, a restore beside three absent holders of nine undid an earlier deletion.

**Cause.** An unsigned note counted as up to date, and holders that had been drained counted as unaware.

**Fix.** Holders tell under which authority each deletion is signed, and a gateway signs it anew if that is not its own. Their lists say which holders have left with nothing.

**Cost.** One signature for each old deletion.

**Test.** `DatasetNotes.ADeletionOfAnEarlierReleaseOrSiteIsSignedAnew`.
