# On rough fields, some of a surface's normals faced away

**Found by** a model testing the clients, with a NumPy renderer written from the manual.

**How it showed.** 491 of 28,682 hits were lit by a lamp straight behind them, and left dark by one at the viewer. Smooth fields had none.

**Cause.** The normal's sign came from whether the step rose. The gradient spans a whole voxel, and can point the other way. The reference did the same, so `dlvr verify` agreed.

**Fix.** Both turn the normal towards the ray. Where it is all but edge-on, as on labelled data seen along an axis, the step still decides, so that rounding does not.

**Cost.** Saved frames of rough surfaces from 0.4.0 have such pixels, and now fail `dlvr verify`.

**Test.** `FiguresTest.ALampStraightBehindLightsNoPartOfARoughSurface`
