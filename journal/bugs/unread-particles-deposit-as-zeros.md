# Particles that yt does not read are deposited as zeros

**Found by** a tester, a model, in a real file of openPMD.

**How it showed.** The count of 147,500 electrons was saved as all zeros.

**Cause.** yt counts that file's particles, but gives none to any selection, so the proof's sum was 0 too.

**Fix.** A deposit of all particles is refused if yt counts some and reads none. They still cannot be loaded from that file.

**Test.** `test_proofs.py::test_particles_that_yt_counts_and_does_not_read_are_refused`.
