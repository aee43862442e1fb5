# A thin shell erased the low decades of a log transfer function

**Found by** the frames tester, a model.

**How it showed.** Fog from 1e-10 vanished beside a shell 1% wide at 1.

**Cause.** The kernel subtracted a centre of about 1 from every sample, in floats, which rounds away all values under 1e-7.

**Fix.** The centre is gone. See [the rule](../rounding.md).

**Cost.** Fields that vary by under about a thousandth of their value are now drawn in double precision.

**Test.** `PrecisionTest.ALogFunctionOfManyDecadesMayHaveAThinShell`.
