# A deposit of SPH particles ends in a KeyError

**Found by** a tester, a model.

**How it showed.** `("deposit", "PartType0_density")` raised a bare `KeyError`.

**Cause.** yt's even grid smooths every input that belongs to SPH particles, even their positions.

**Fix.** The grid is given the particles' own lists, and the field's function is called on those.

**Test.** `test_proofs.py::test_so_are_deposits_that_lose_particles`.
