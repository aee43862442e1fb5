# Just after an outage of the catalog, a gateway denies what another has acknowledged

**Found by** a tester of the catalog, a model, by reading 0.2.0.

**How it showed.** A dataset that was created through one gateway got a 404 from another, whose catalog was answering again.

**Cause.** A gateway answered from memory at once while it took the catalog for down, and it did so until a whole probe had ended, watch and all.

**Fix.** Before it says that something is absent, such a gateway probes at once, and waits 0.6 s for a member's answer. If one comes, it waits until it has caught up.

**Cost.** While the catalog is down, a 401, a 404 and a read from a timestep that is not ready take up to 0.6 s.

**Test.** `test_keeping_records.py::test_a_gateway_whose_catalog_is_just_back_denies_nothing_that_was_acknowledged`.
