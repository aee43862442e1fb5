# A frame, a derivation and a repair at once could pass an owner's memory

**Found by** a model working on the storage, by adding up what each took alone.

**How it showed.** With `--memory 500MB` (477 MiB) and blocks of 256, those three with reads and reductions peaked at 467 MiB. A frame's colours would have added 66.

**Cause.** Derivations and copies had an account each, and either may take one block that is larger than its account. A derived block was also in memory three times while it was cut into levels and coded.

**Fix.** The two share one account. Level 0 is cut out last, and a level's floats are freed before its code is put together. The same run peaked at 276 MiB, but [that was luck](a-task-was-read-before-it-was-refused.md), and the one account [caused another bug](derivation-waited-behind-a-copy.md).

**Cost.** On a holder with little memory, repair and a derivation take turns, cube by cube.

**Limits.** Uploads and regions that are being assembled are in no account. The accounts are by kind of work, and not by user.

**Test.** `test_owners_memory.py::test_all_kinds_of_work_at_once_keep_to_the_least_memory`.
