# A gateway kept the regions' index of every timestep that was viewed

**Found by** a model measuring large catalogs.

**How it showed.** The gateway's memory grew with each timestep that a frame had asked for.

**Cause.** A tier's index was built at the first question, and freed only with its last copy.

**Fix.** The indexes cover at most two million copies, and those that were asked least recently go. The holders' own lists stay, at 8 bytes a copy, whatever is viewed.

**Cost.** A frame of a timestep whose index has gone builds it again, as its first frame did.

**Test.** `ItsMemoryLevelsOffWhileTimestepsAreViewedInTurn`, with 1,200 timesteps of 4,096 regions. The map alone has 82 MB before any is viewed, 156 MB after 300, and 156 MB after all. A whole gateway was not measured at that size.
