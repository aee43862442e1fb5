# A deletion destroys uploads of a generation that it never knew

**Found by** a model reading the recovery.

**How it showed.** After two restores of one back-up, a deletion in one line of history dropped the blocks of the other. With a fast clock, those could be the later ones.

**Cause.** Stamps were numbers from the clock, which order all edits, related or not.

**Fix.** They are [version vectors](../generations.md).

**Cost.** 12 bytes in a description for each generation that edited it. A deletion that follows an accepted loss can be undone when the missed holders return, with a warning.

**Test.** `test_a_deletion_spares_the_uploads_of_a_generation_that_it_never_knew`, and `RecoveryModel`.
