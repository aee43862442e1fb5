# A small reduction waited for another's fetches

**Found by** a model fixing [the same wait for a derivation](reduction-waits-for-a-derivation.md).

**How it showed.** On holders with little memory and narrow links, a reduction stood still while another fetched a second field. After some 30 s for each try, it was told that its blocks had no live copy.

**Cause.** A block that was read in slabs kept its room and its thread through all its fetches. And the gateway took a holder's time-out for a lost copy.

**Fix.** A block gives up both after each slab. Pieces that need peers have their own room and threads, so one that needs none never waits for a link.
Slabs count only the tiles that are wanted, or a small box would queue for dozens of empty ones. For the false reason, the gateway now [asks who has the blocks](spare-copy-was-not-reduced.md).

**Cost.** Only holders with a limit pay: each of the two kinds has half of the former room, so slabs are half as large.

**Test.** `test_owners_memory.py::test_a_reduction_does_not_wait_for_anothers_fetches`.
