# Hot voxels still darken fields that 0.2.0 loaded

**Found by** the developer of [the first fix](hot-voxels-decide-the-range.md), a model. **Open.**

**How it shows.** A field of 1 to 7, with 0.005% of its voxels at 1e9, gets a range that reaches into the millions.

**Cause.** Its summaries do not record where the usual values end.

**What failed.** Summaries do record how many cells straddle each band's edge. If the same few straddle several edges, the bands between those are empty, so the usual range was taken to end there.

| each such cell counted as | result |
|---|---|
| one voxel | A wire that the probes had missed lost the top of the range, by a factor of 78. |
| four voxels | Wires kept it, and 0.005% of hot voxels no longer decided it, though 0.01% did. But a ball of 0.2% of the voxels lost it, as a model testing the change found. |

An old summary looks just like a new one that has no outliers, so both mistakes hit new datasets too. The change was undone.

**What is left.** Beside a voxel that is nine decades larger, all others lie in one band, of which a summary of 0.4.0 or before may keep only the median. So only the voxels can tell. Loading the dataset again reads them.

**Making the summaries again.** This was tried on a field of 12 decades with three voxels of 1e12, loaded by 0.4.0. After the upgrade its range still ended at 2,520. `derive("again", "star")` has the holders summarize the saved voxels afresh, and that copy's range ended at 0.67, where the true percentile is 0.23. So it works, and needs no source file.

**Why it is not done in place.** That was not built. No summary says which release made it, so every old block would have to be read. And the catalog writes a summary only when its block is first saved, while gateways keep theirs on disk until a recovery. Replacing them needs a new kind of write to saved blocks' records, and a way to outdate those copies. That is a risk to saved data, for the sake of a default that `range` overrides.

**Test.** `WildVoxelsDoNotDecideThePercentilesOfOldSummaries` is an expected failure. `ACompactObjectKeepsTheTopOfTheRange` guards against the second mistake.
