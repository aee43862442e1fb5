# The loop's lag refuses frames that have seconds to spare

**Found by** a tester, a model.

**How it showed.** While a gateway stuttered, a quarter of the requests with a limit of 4 s were refused, though their pictures took 0.6 s.

**Cause.** A rule refused every interactive frame once the lag was 60 ms, whatever its limit.

**Fix.** The rule is gone. A full loop sheds finer passes and the views within drags. See [the design](../gateway-under-pressure.md).

**Test.** `StalledGateway.ItsLagRefusesNoFrameThatHasTimeForIt`, and the three tests of a loop that is full or only stopped. They replace the test of the rule.
