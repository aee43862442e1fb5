# Borrowed colours passed an owner's memory, and a holder's own never fitted

**Found by** a model working on the storage.

**How it showed.** With `--memory 500MB` and blocks of 256, `colour_by` a field on other holders took 589 MiB. With both fields on one holder, level 0 was always handed back.

**Cause.** Tasks that borrow were not counted. And 88 MiB for drawing is less than a block with its colours.

**Fix.** A holder with a limit first fetches the indices, and then waits until the bricks fit. Drawing gets at least 136 MiB.

**Cost.** Under 600 MB the cache is smaller. A task of more blocks than fit is still handed back, and the gateway does not split it.

**Test.** `test_colours_from_other_holders_count_against_the_room`.
