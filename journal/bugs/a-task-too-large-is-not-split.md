# A task that is too large for its holders is not split

**Open.**

**Found by** a model testing the fixes to the core. It is also in 0.4.0.

**How it shows.** Three idle holders lend 1 GB each. A frame of 512³ voxels with `full_detail` takes its whole 30 s and has level 1, where it takes 1 s without the memory limit. One run with twelve holders did not show it.

**Cause.** The gateway puts blocks that share their holders into one task, and knows nothing of memory. A holder declines a task that can never fit just as it does a late one, so the gateway sends it again.

**What failed.** Splitting a piece of a `full_detail` frame once three of its tasks had failed. With scripted holders that had room for one block, that gave level 0. But with holders that declined all of level 0, as busy ones do, it sent 500 tasks and not 227, and left 42 of 64 blocks at level 3, where all had had level 1. It was taken out.
The holder has to say why it declines, or the gateway has to know its room. Neither was built.

**Wrong guess.** That a cluster test could show it every time. Smaller cases got full detail after 4 to 8 s.

**Test.** `KnownIssues.ATaskThatIsTooLargeForItsHoldersIsNotSplit`, an expected failure.
