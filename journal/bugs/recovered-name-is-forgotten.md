# A name that a recovery gave is lost at the next one

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** A dataset came back as `run-ID`, since `run` was in use. The next recovery renamed both, or silently gave the old data the name of the deleted new one.

**Cause.** Only more timesteps or a deletion replaced a holder's note.

**Fix.** Holders tell a checksum of each note's name, and take the same version under another name.

**Cost.** 20 bytes for each dataset in a holder's answer.

**Test.** `test_forgetful_catalog.py::test_a_name_that_a_recovery_gave_outlasts_the_next_one`.
