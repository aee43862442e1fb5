# A thin volume of many blocks fails with "too many blocks"

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** `dlvr ingest` failed on 2048×2048×1 voxels in blocks of 16.

**Cause.** The loader sized its batches by their bytes, and a holder's pack has at most 4,096 blocks.

**Fix.** A batch is bounded by its number of blocks too.

**Cost.** None.

**Test.** `test_upload_identity.py::test_a_thin_volume_of_many_blocks_loads`.
