# A holder could forge a block, and repair spread the forgery

**Found by** a model reading the manual, which admitted it.

**How it showed.** The test changes two floats so that XXH3 stays the same, and puts that pack on one holder. Reads gave the forged voxels, and repair copied them to honest holders.

**Cause.** Only XXH3 tied a copy to the catalog. Its secret is public, and it sums its words.

**Fix.** Whoever packs a block, the gateway or `dlvr ingest`, takes OpenSSL's SHA-256 of its four levels. The catalog keeps 128 bits in a new field of the block's page. A gateway checks it when it reads a block, and a holder when it copies one. Packs, receipts and fingerprints are unchanged, so nothing is migrated.

**Options.** A cryptographic fingerprint would have had 64 bits, which is too few, and needed a second version of packs, tiles and receipts. Accepting either kind would have let the forger choose.

**Cost.** 16 bytes a block in the catalog and in each gateway, or 63 MB for 120 timesteps of 32,768 blocks. One pass of SHA-256 for each upload, copy and read. A block's read fetches its coarser levels too, about 15% more. The times were not measured.

**What is left** is in [hostile parts](../hostile-parts.md).

**Test.** `test_forged_voxels.py`.
