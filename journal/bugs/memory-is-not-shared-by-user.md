# One user's derivation waits for another's

**Open.**

**Found by** a model working on the storage.

**How it shows.** On holders with little memory, a derivation that needs no peer waits while another user's fetches its inputs over a slow link. After 150 s it can be refused.

**Cause.** A derivation keeps its room while it fetches, since its result is in memory from the first slab on. The account is first come, first served, and an order does not name its user.

**Why it is not fixed.** Serving users in turn would not help, since the room is already taken when the second comes. A room for each user has no bound. One more room for work that needs no peer, as reductions have, would add a block of 256 to a peak that has 20 MiB to spare at 500 MB.
The waiting derivation would have to put its slabs on disk. These were weighed, and none was built.

**Test.** `test_slow_peers.py::test_a_derivation_does_not_wait_for_another_users_fetches`, an expected failure.
