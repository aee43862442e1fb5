# After a drain, revocations no longer waited for a gateway of 0.2.0

**Found by** the tester of the storage fixes, a model.

**How it showed.** In the middle of an upgrade a holder was drained. A gateway of 0.2.0 then lost the catalog, and served a token whose
revocation had been acknowledged.

**Cause.** The roll call ended the session that stands in for that gateway, since its list of witnesses was out of date. A gateway of 0.2.0
begins no other.

**Fix.** The roll call leaves stand-ins alone. Rewriting their lists was tried first, and was wrong: an upgraded gateway counts the holders of
0.2.0 as absent, and those are the very ones that renew the old gateway's lease.

**Cost.** A dead gateway of 0.2.0 delays each revocation until it is retired. If half of the holders on its list have gone too, they are `unsettled`.

**Test.** `test_revocations_wait_for_a_gateway_of_0_2_0_after_a_drain_too`
