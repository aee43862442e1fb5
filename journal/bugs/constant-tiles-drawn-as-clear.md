# A constant tile at a point of the transfer function was drawn as clear

**Found by** the developers of 0.3.0, all models, before its release. Their notes say no more than that.

**How it showed.** Such a tile was not read, so it added nothing.

**Cause.** By the code: the tinted values were kept as open intervals between the points, and a tile whose only value lay on a point met neither.

**Fix.** Intervals that meet at a point with an opacity are joined.

**Cost.** None.

**Test.** `PrecisionRule.AConstantTileAtAPointOfTheTransferFunctionTintsIfThatPointDoes`, which fails without the joining. `RandomFramesTest` also draws labels through the tiles.
