# The limit that would do better was shorter than the request's own

**Found by** the checker of the tests, a model.

**How it showed.** On 5 Mbit/s, a frame with a limit of 4 s came at level 3 with a `better_limit_ms` of 2,900. The clients then offered none.

**Cause.** It was a multiple of the time for drawing, and delivery had taken most of the limit.

**Fix.** It is at least twice the limit.

**Test.** `ABetterLimitAllowsForTheTimeThatDeliveryTakes`
