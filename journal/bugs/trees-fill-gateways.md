# Trees alone filled every gateway's memory

**Found by** a tester, a model, in 0.6.0.

**How it showed.** 180 trees of 300 kB, with no voxel, took both gateways past 1 GB, and again after each restart.

**Cause.** The replica kept each tree unpacked, at 20 bytes a leaf, while the catalog charged a bit for each.

**Fix.** The replica and its block tables keep a `PackedTree`. Unpacked trees live in one cache of about 120 MB. What needs only a count, a digest or the finest grid unpacks nothing.

**Tests.** `test_no_gateway_keeps_every_tree_unpacked` and `packed_tree_test.cpp`.

**Cost.** Beyond 6 million leaves in use, a tree is unpacked again when it is next needed.

**Wrong guess.** That the cache alone would do. With 400 of the largest trees and a leaf in each, the director's passes unpacked them all again and again, which took 490 MB and 40% of a core while idle. A pass now unpacks only the trees whose blocks need something, and it takes 210 MB and 2%.

**Not built.** A `BlockTree` that unpacks itself would have changed no caller, but put a test into every look-up of a leaf, in the holders too.
