# Some meshes were copied and derived leaf by leaf

**Found by** a tester, a model, in 0.6.0.

**How it showed.** Copying 4,096 leaves took the nodes 25 s of processor time, and 8,192 took 9 s.

**Cause.** A placed cube was cut into smaller ones by a divisor of its edge, of at most 4. An edge of 5 or 7 has only 1, so each leaf had its own order, sync and write to the catalog.

**Fix.** A mesh's cube is a run of leaves, and is cut into shorter runs, which needs no divisor. They now take 4.1 s and 8.4 s.

**Test.** `pieces_test.cpp`.
