# Lists look whole during a recovery

**Found by** a model testing rollbacks.

**How it showed.** `ready`, `saved` and the list of datasets showed only what was back. A nightly back-up could also replace a whole file with such a catalog.

**Cause.** Only denials went through the gate.

**Fix.** Such lists carry `Dlvr-Recovering` and `"recovering": true`. They are not refused, since the viewer and loaders need them. `dlvr backup` replaces no file while a loss is known.

**Test.** `test_short_lists.py`.
