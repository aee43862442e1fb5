# Holders that slept through a deletion settle that there was none

**Found by** a model testing the operator's tools.

**How it showed.** With three steady holders and four part-time ones, a dataset was replaced at night. After a restore the four started first, and the deleted voxels were served. So they were with five of nine holders away, if one of those had been off during the back-up.

**Cause.** A deletion left sleepers out of its majority, and a recovery counted them in its half. It also left out holders that the back-up had as absent.

**Fix.** A deletion also needs most steady holders, and a recovery half of those, whatever their absences.

**Cost.** With most steady holders down, a deletion or revocation is `unsettled`, however many others are up.

**Test.** `Verdicts.HoldersThatMayHaveSleptThroughADeletionDoNotSettleIt` and `HoldersThatWereAwayAtTheBackupMayKnowOfADeletion`.
