# Audits' fences starved parallel uploads

**Found by** a model testing a distant catalog.

**How it showed.** With frequent audits and 1.2 s for each call of the catalog, some of four parallel uploads got `catalog_busy`.

**Cause.** A copy is recorded only if its holder has confirmed it since the last fence. Uploads confirmed before they queued for a transaction. So a fence struck them at any time during the transaction ahead and their own, which is eight round trips, and they queued again. The gap between fences is about as long.

**Fix.** The writer has overtaken changes confirmed again between its read and its commit. It takes the newest fence from the watch, so only one during the commit costs anything, and then one round trip. Repair's moves gain the same.

**Cost.** After a fence, a transaction waits for holders, but no longer than its read took.

**Wrong guesses.** That confirming again was enough. With a new read after each lost commit, three commits in seven were still lost, the slowest upload took 36 s, and on busy cores the test failed.

**Test.** `test_far_catalog.py`, whose second case was an expected failure.
