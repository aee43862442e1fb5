# The plain renderer was wrong for very wide slopes, and speckled on planes of centres

**Found by** the ray caster's developer, a model, with the new random frames.

**How it showed.** `dlvr verify` would have rejected right frames: with points over 1e308 apart in ratio or difference, and on faces beside no data.

**Cause.** The slope's width overflowed, so it counted as flat. And rounding chose the cell of a sample on a plane, ray by ray. The tiles' rule of precision had the same overflow, and left out bits that showed.

**Fix.** Both take such widths by logarithms or halves. A sample that only rounding keeps from a plane uses the ray caster's cell.

**Cost.** None.

**Test.** `Reference.PointsMayLieFurtherApartThanADoubleCanSay`, `Reference.EveryRaySamplesAFaceOnItsInnerSide` and `PrecisionRule.ASlopeCountsThoughTheRatioOfItsEndsOverflows`.
