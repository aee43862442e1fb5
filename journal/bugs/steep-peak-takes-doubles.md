# Steep peaks and unequal cells were needlessly drawn in double precision

Both were left by the fix for [clipped and close views](clipped-views-take-doubles.md), a model's.

**How it showed.** Thin layers around a steep peak, or seen exactly along an axis of unequal cells, were right but slow, so their frames could be coarse or refused.

**Causes.** Two steep neighbours were judged by all the values in a box of 8 voxels a side, though a step reaches only two voxels away.
And if a cell was no whole number of steps long, every plane of centres was taken to lie at a step's end.

**Fix.** A pair that fails is judged again by the values that its steps can reach. For parallel rays, each block works out how near the steps come to its own planes.

| 400 random scenes of each kind | steps in doubles, before | after | worst error, in levels |
|---|---|---|---|
| A thin shell around a peak that falls with the 2nd to 6th power | 35% | 25% | 0.03 |
| Slats of 10² to 10¹⁰ times their neighbours, in cells 1 to 10 steps long | 98% | 70% | 0.11 |

**Still so.** A block takes the strict bound as a whole if a step ends within 500 slips of any one of its planes. The gateway forecasts a peak from the block's summary, as before.

**Tests.** `PrecisionTest.ACloseViewOfASteepPeakStaysInSinglePrecision` and `AViewAlongCellsOfFractionalStepsStaysInSinglePrecision`. `KnownIssueOnePlaneNearAStepsEndCostsNoDoubles` is expected to fail.
