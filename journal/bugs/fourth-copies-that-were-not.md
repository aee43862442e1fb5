# A check took the losers of racing uploads for fourth copies

**Found by** a run of mixed load and faults, which ended with four holders for 12 of 1,941 blocks.

**How it showed.** Not again with that seed, in two runs. With faults of holders only, 45 and 156 blocks ended so. In all 201, the holders had two different contents.

**Cause.** The check, and not the program. It read the holders' files, and counted copies by block, whatever their voxels. Two uploads that race while a holder is out may take
different substitutes, and the loser is [set aside for 30 days](../../docs/operating/storage.md#what-is-deleted). The check would also have let a loser pass for one of the three sound copies.

**Fix.** It leaves out the copies that a holder's `set-aside` note names, so a loser that is not marked still fails it. Each of 2,392 blocks then had exactly three.
