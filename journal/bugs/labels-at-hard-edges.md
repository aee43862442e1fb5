# Constant regions took the colour beyond a hard edge

**Found by** the pixels tester, a model, in 0.2.0.

**How it showed.** With points at v and v + 1e-9, a region that holds exactly v had the next label's colour.

**Cause.** The gap between two neighbouring floats had one colour, the mean over the gap.

**Fix.** Work on 0.3.0 had already given that gap a slope of colour. Such special pieces are now gone, and blocks that reach a hard edge are drawn in double precision. See [the rule](../rounding.md).

**Cost.** Those blocks take 20 to 80 times as long.

**Test.** `PrecisionTest.LabelsKeepTheirColoursAtHardEdges`. The earlier fix passes it too.
