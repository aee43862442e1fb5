# Hot voxels still darkened fields that 0.2.0 had loaded

**Found by** the developer of [the first fix](hot-voxels-decide-the-range.md), a model.

**How it showed.** A field of 1 to 7, with 0.005% of its voxels at 1e9, got a range that reached into the millions.

**Cause.** Its summaries do not record where the usual values end.

**Fix.** They do record how many cells straddle each band's edge. If the same few straddle several edges, the bands between those are empty, and the usual range is taken to end there. That is right to within a band, or about a factor of three.

**What failed.** Counting one voxel for each such cell. A wire that the probes had missed then lost the top of the range, in new datasets too. Each cell now counts as if a wire ran through it.

**No fix from summaries.** Hot voxels are so counted four to eight times, and from 0.01% on they can still decide the range. And beside a voxel that is nine decades larger, all others lie in one band, of which a summary of 0.4.0 or before may keep only the median: fields whose tops are decades apart then look the same. Only reading the blocks again tells, which loading the dataset again does.

**Cost.** A look at up to 30 bytes of each summary.

**Test.** `ValueHistogram.EmptyBandsShowTheWildVoxelsOfOldSummaries`. `WildVoxelsDoNotDecideThePercentilesOfOldSummaries`, with twice as many, remains an expected failure.
