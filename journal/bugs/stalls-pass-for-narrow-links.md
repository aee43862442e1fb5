# A stream that met a slow gateway stays refused

**Found by** a tester, a model.

**How it showed.** A stream that opened during a stutter was still refused 28 s later. Users who dragged on a new stream were refused on an idle cluster.

**Cause.** The gateway's own stalls were timed as the link's. Admission also used the cautious guess of 5 Mbit/s for a drag's earlier picture.

**Fix.** A sample that spans a stall is only a lower bound, and admission uses the widest that an unmeasured link may be throughout. See [the design](../gateway-under-pressure.md).

**Test.** `stall_meter_test.cpp`.
