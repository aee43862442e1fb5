# In a rolling upgrade, older gateways went on editing the catalog

**Found by** a tester, a model, in 0.6.0.

**How it showed.** A gateway of 0.5.0 dropped `periodic` at an append, took a hidden dataset for a loss and voided all tokens, or sealed a series and brought a deleted dataset back.

**Cause.** 0.6.0 added fields and keys, but left the catalog's format at 2, and wrote it only if it was absent.

**Fix.** The format is 3. `Catalog::edit` raises it in the same transaction as a gateway's first edit. Earlier gateways cannot follow that, and their edits compare an edition that they can no longer learn.

**Tests.** `test_upgrade.py`, and `test_catalog_format.py`, which fails when a field or key is added and the format stays. `bench/rolling_upgrade.py` upgrades in random orders under load. From 0.5.0 to 0.6.0 its first two seeds found 28 and 40 faults. With the fix, four orders from 0.5.0 and four from 0.6.0 found none.

**Cost.** Gateways that are not yet upgraded stop serving once one new gateway has started.
