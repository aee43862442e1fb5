# With a large `policy.cluster_edge`, every derivation failed

**Found by** a model testing the core.

**How it showed.** With cubes of four blocks of 256, `derive` said `too_few_holders`, with every holder up.

**Cause.** A holder makes a cube in memory, and refuses one of over 512 voxels a side.

**Fix.** The gateway orders it in parts of up to 256 voxels a side, from the same holders. Capping the setting would not have helped datasets that are loaded already.

**Cost.** None with the default edge.

**Test.** `test_large_cubes.py`.
