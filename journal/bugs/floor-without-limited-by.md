# A floor that left as the final frame did not say what limited it

**Found by** the tester who checked a record against the promises, a model.

**How it showed.** On a narrow client link, five final frames in three runs were all at level 3 and had no `limited_by`.

**Cause.** A draft of the floor was made like a preview, and can leave in place of the final picture.

**Fix.** Every picture that can become final is made by one function.

**Test.** `Endings.AFloorThatLeavesInPlaceOfALargerPictureSaysWhatLimitedIt`.
