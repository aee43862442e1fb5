# Fewer rays on 100 separate machines

## The question

One machine has no real links and no cold disks, and its blocks are small. [The last runs on separate machines](real-machines.md) were of a frame path with a ray for each pixel.

Do the promises hold with links of 100 Mbit/s, round trips between six sites, a gateway at each site, and blocks of 64 MB on cold disks of 500 and of 150 MiB/s, under
the target's traffic for each holder, with its stragglers and churn? Nothing may be late, refused or holed without a cause. A checker that shares no code with dlvr's renderer is the judge.

4096³ voxels on 100 holders give each 123 copies of blocks, where the target has 164. So that is the smallest fleet that answers it with whole sites and true blocks.
