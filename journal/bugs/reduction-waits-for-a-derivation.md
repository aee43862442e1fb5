# A small reduction waited for a derivation's fetches

**Found by** a model testing the fixes of storage.

**How it showed.** On holders with 500 MB and links of 20 Mbit/s, statistics of 64³ voxels took 73 s beside a derivation from remote blocks of 256. Once they were refused after 124 s, as having no live copy.

**Cause.** [Bounding holders' memory](large-blocks-pass-the-owners-memory.md) had given reductions and derivations one account, which a derivation holds through all its fetches.

**Fix.** Each has its own account, of half the size. So slabs are half as large.

**Test.** `test_a_reduction_does_not_wait_for_a_derivations_fetches`

A reduction [waited](reduction-waits-for-another.md) in the same way behind another one that fetches, such as a derivation's first pass. That was older, and was at first taken for a failure of this fix.
