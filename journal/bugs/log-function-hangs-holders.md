# One valid log transfer function made every holder loop and swell for good

**Found by** the frames tester, a model.

**How it showed.** Fog from 1e-20 up, with a thin shell at 1. Every later frame of every user was empty.

**Cause.** For the shell's sake, values were measured from a centre of about 1. The first point then rounded to minus the centre, a slope's width became infinite, and the loop that cuts it into pieces never ended.

**Fix.** The centre is gone. Only slopes that fit floats are cut into pieces, which bounds their number, and the others are drawn in double precision. See [the rule](../rounding.md).

**Cost.** Blocks that reach such a slope take 20 to 80 times as long.

**Test.** `PrecisionTest.ALogFunctionOfManyDecadesMayHaveAThinShell`.
