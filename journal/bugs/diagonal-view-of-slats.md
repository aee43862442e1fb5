# Pixels were two levels off in a diagonal view of steep slats

Found by a model testing frames.

**How it showed.** A field of 0.5 had slats of 100,000, one voxel thick. Seen along (−1, 0, −1), a pixel of the middle row was 201 where the reference has 203.2, and `dlvr verify` failed the frame.

**Cause.** The middle row's rays move as far in x as in z, and the eye's x and z differed by half a voxel. So at every face between blocks in z they took a sample right on a plane of centres in x,
some at the foot of a slat. There a float's slip of 10⁻⁶ voxels adds 0.1 to the value. The [rounding rule](../rounding.md) counted no slip, since a hundredth of a pixel moves such a sample much further,
and either side of a jump is right. But a sample partway up a slat is on neither side.

**Fix.** A block is now *checked* if an eighth of the worst slip would show in it, as blocks beside missing data already were. A ray with a sample within two slips of a plane is drawn again in doubles if the voxels
around that sample are so steep. The check looks at samples, so it needs no list of the slopes and cameras that cause this. Checked blocks are now common, so they share a box with their neighbours under either lens.

The eighth is an estimate. The test's views first passed 0.3 of a level with slats of 10⁴, over a hundred times the bound. Their cut steps are short, and the rest is room for whole ones.

**Cost.** `kernel_bench --side 256 --levels 0 3`, on a busy machine: the 16 views take 1.1 times as long at level 0, and the same at level 3. Thin shells take up to 1.4 times. The effort does not count the check.
With large blocks, deciding whether to check [cost far more](steep-bricks-were-scanned-for-every-task.md).

**Still so.** The rule is no proof: a sample that falls by chance a few slips from a plane is not checked. Nor are the samples of a second field that gives the colours. Slats of up to 300,000 in those showed no error in these views.

**Test.** `DiagonalViewsTest.RaysMayCrossFacesBesideSteepSlats`, which was off by 2.0 levels.

**Wrong guesses.** That the steps' ends crowd a plane: the nearest was 0.005 voxels away. And a first test, with three rows and one size of scene, passed without the fix.
