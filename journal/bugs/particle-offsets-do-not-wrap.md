# The offsets of particles did not wrap

**Found by** a tester, a model.

**How it showed.** A ring on a periodic face had an angular momentum of -268 for 50.

**Cause.** The loader mended only the gas's offsets, by filling in yt's cache of cells, which particles do not use.

**Fix.** yt's functions for offsets now see the nearest images whenever the data has a field parameter of ours. That serves cells, ghost zones and particles, and replaced the three former cases.

**Test.** `test_the_offsets_of_particles_wrap`.
