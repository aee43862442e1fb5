# A few hundred patient frames shut out interactive users

**Found by** a tester, a model.

**How it showed.** Beside 400 streams with a limit of 10 s, 114 of 765 interactive requests were late, and 171 refused.

**Cause.** Each frame walked all later slots of the outlet several times a tick, each request forced a tick, and waiting frames planned again and again on the loop.

**Fix.** The slots' starts are worked out once after each change, a request leaves the next tick where it is, and patient frames are planned last, on workers. See [the design](../gateway-under-pressure.md).

**Test.** `PlanQueue.SketchesGoFirstAndPatientFramesLast`. The cost of a tick is speed, and has no test.
