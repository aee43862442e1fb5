# A small derivation was refused while a slow holder was refilled

**Found by** a model testing the core.

**How it showed.** One of three holders lent 1 GB and 4 Mbit/s, and was being refilled with blocks of 256. Deriving one block of 32³ waited 150 s, and got `too_few_holders`.

**Cause.** Copies and derivations [had come to share one account](all-work-at-once-passes-the-memory.md), first come first served, and a copy keeps its room through its whole transfer.

**Fix.** Each has its own again. Only pieces of which not even half fits take turns with each other, and a copy of a block of 256 is such a piece only under 1 GB.

**Cost.** None measured.

**Test.** `test_owners_memory.py::test_a_small_derivation_does_not_wait_for_a_large_copy`.

**Still open.** Under 1 GB, a large derivation still waits for one such copy. And [users share each account](memory-is-not-shared-by-user.md).
