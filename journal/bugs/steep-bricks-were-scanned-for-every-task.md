# Every task scanned a steep brick's voxels

**How it showed.** Close views of large blocks lost about 4 dB between `f288dbf9` and `1649f911`, and their poor frames were mostly of thin shells.

**Cause.** The fix for [diagonal views of slats](diagonal-view-of-slats.md) added a third question to the rule for doubles: must this block's samples be checked? Its bound is so strict that any shock fails it by range.
So the answer came from halving the brick down to its voxels, one at a time, and it was mostly no, after the whole search. Each task asked again, however few rays it had, and nothing forecast that.

`requests_bench` on 15 close views of thin shells in a 1024³ supernova, at level 0. These are milliseconds in all, of one run each:

| program | set-up | drawing a quarter of the rays | drawing a 64th |
|---|---|---|---|
| `f288dbf9` | 100 | 4,650 | 1,190 |
| `1649f911` | 1,290 | 4,760 | 1,230 |
| with the fix | 30 to 70 | 4,970 | 1,270 |

**Fix.** A brick's cells now give two numbers, once: the largest difference within a cell, and the largest ratio. Neither depends on the view. If they do not rule cliffs out, the samples are checked, with no search.
The same two numbers spare nearly all the searches for the other two questions, with the same answers. So more blocks are checked than before and none fewer, and there is no set-up left to forecast.
Checking takes about 6% of such a view, and is not forecast.

**Not shown.** That this was all of the 4 dB. The same commits tightened the bounds for packing and for unread bits, and no cluster was timed with this change alone against its parent.
With the fix, one run of those close views had a headline of 22.9 dB and 16% of its frames under 30, which is within the range that `1649f911` gives. With rounded voxels, parts in the ranking and [cheaper bricks](../cold-bricks.md), the same seed had 31.8 dB and 1.2%.

**Options that were not built.** Keeping the answer for each brick and transfer function would not help a brick that is drawn once. Searching only the tiles under a task's rays would not help a task that has them all.
