# A step that rounded to just below a brick's least value was dropped

**Found by** the ray caster's developer, a model, with the new random frames.

**How it showed.** Three pixels of a label map were 7 levels off.

**Cause.** The kernel was given only the pieces of the transfer function that meet the brick's range. Rounding put a sample one float below a plateau that lay exactly on a point.

**Fix.** The range is widened by what a sample can overshoot.

**Cost.** None.

**Test.** `PrecisionTest.AStepMayEndBelowABricksLeastValue`.
