# A block whose only good copy was a spare could not be read

**Found by** a model rerunning a fault case, in 2 of 14 runs.

**How it showed.** Two homes had damage that nobody had read, and the third was lost. Reads failed for about 12 s, though a fourth holder had the block.

**Cause.** Reads asked only the holders on record. So they waited for an audit, a turn of the director and a commit, which a slow catalog or the rest after a failed copy can put off.
Which step took the 12 s is not known: 15 more runs all passed.

**Fix.** Before a read of a block or box says `no_live_copy`, it asks the other live holders, and reads from those that have the block. That needs neither the director nor the catalog. [Reductions](spare-copy-was-not-reduced.md) followed.

**Cost.** Such a read sends each holder one small call, and waits up to 1 s for one that has stalled. Any holder can then offer the block: a whole one is checked, a box is not.

**Test.** `test_spare_copies.py`.

**Wrong guesses.** A batch that `confirm_again` fails is only sent round again, where each block is confirmed by itself. A compaction between two pages of the directory only makes the gateway read it anew.
