# A user's export got all of her own interactive frames refused

**Found by** the tester of the promises, a model. While a `full_detail` frame ran, the same token's viewer was refused, with suggested limits of 9 to 66 s. 0.2.0 did the same.

**Cause.** The export counted as her one foreground frame, so the viewer's floor was planned behind all of it.

**Fix.** A frame that waits for interactive ones takes no interactive frame's share.

**Test.** `Shares.AnExportDoesNotTakeTheShareOfItsUsersInteractiveFrame`.
