# A frame's data left out the tree

**Found by** a tester, a model.

**How it showed.** Two meshes whose leaves had the same voxels in other places got the same `data`, so a saved frame was redrawn from the other with no warning.

**Cause.** Only the leaves' fingerprints and the grid were hashed.

**Fix.** The tree's digest follows at the end. Mixing it in would have called every saved frame of a mesh outdated, so clients compare by the beginning.

**Test.** `test_the_same_leaves_in_another_tree_are_other_data`.
