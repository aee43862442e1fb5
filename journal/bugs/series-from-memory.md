# A series ends well without a saved timestep

**Found by** a model checking a record of requests against the promises.

**How it showed.** One gateway's link to the catalog stalled for a few seconds, and a timestep was saved through another. Statistics of all timesteps, and a repeated `derive`, ended `ok` without it.

**Cause.** `try_catch_up` gave up after 1.5 s and returned nothing, so its callers went on as if they were current.

**Fix.** It returns a `Freshness` that cannot be dropped unnoticed. What must lack nothing calls `require_current`: see [unknown-is-not-no](../unknown-is-not-no.md).

**Cost.** With the whole catalog down, a series must list its timesteps.

**Test.** `test_without_the_catalog.py`: `test_what_may_be_newer_than_the_gateway_knows_is_not_denied`.
