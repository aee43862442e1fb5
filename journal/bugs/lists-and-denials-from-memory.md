# Stale lists, and 404s for data that exists

**Found by** a model checking a record of requests against the promises.

**How it showed.** Beside a stalled link, the lists of datasets, ready timesteps and tokens were old and did not say so. Newer data got a 404, which no client takes elsewhere. The status showed 0 blocks with the catalog up and repair current.

**Cause.** The same silent giving up as in [series-from-memory](series-from-memory.md), and a denial from memory kept the status of a real one.

**Fix.** Such a denial is a 503, a list has the header `Dlvr-From-Memory`, and the status says that the catalog is not up. All three clients then ask the other gateways.

**Cost.** While no gateway has the catalog, a mistyped name is a 503, and each list is asked of every gateway.

**Test.** `test_without_the_catalog.py`: `test_lists_from_memory_say_so`, `test_the_status_does_not_call_a_stalled_catalog_up`, and three tests of the clients.
