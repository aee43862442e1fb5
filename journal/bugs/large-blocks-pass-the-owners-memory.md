# Blocks of 256 passed an owner's memory, and could not be derived from afar

**Found by** a model working on the storage.

**How it showed.** With `--memory 500MB` and four fields on two sets of holders, a reduction alone took a holder to 308 MiB, and twelve reads to 227.
The derivation took 359 before it failed with "malformed box", as it did with no limit too.

**Cause.** Inputs were fetched whole, and a peer cuts 64 MiB at most, which is less than such a block with its margin. Reductions and derivations had an account each. Copies and unsent answers had none.

**Fix.** Both fetch in slabs, and share one account. Copies and answers have one each, since holders whose copies and answers shared one would wait for each other. A caller that leaves its answer unread for 5 s while others wait is hung up on.
The same work now peaks at 78, 101 and 255 MiB. The derivation no longer grows with its inputs.
Each kind may still take one block when it has nothing else, so [all kinds at once](all-work-at-once-passes-the-memory.md) could pass a limit under 1 GB.

**Cost.** Only holders with a limit pay. Above 880 MB their cache is smaller, by up to 620 MiB. Under about 3 GB they copy one block of 256 at a time, so a silent source holds up the rest until its time-out.
Slabs need peers of this release.

**Test.** `test_owners_memory.py`.
