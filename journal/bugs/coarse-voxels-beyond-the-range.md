# Ranges and planes dropped coarse voxels

**Found by** a tester, a model.

**How it showed.** A profile at level 3 had 5.7% of a mesh's integral, and a tilted projection of a box 83% of its mass.

**Cause.** Both were as wide as the finest tier's voxels, and a coarser voxel reaches further.

**Fix.** A range reaches every tier's centres. A plane holds the voxels of every tier down to the coarsest leaf in the box. The union of all tiers would have widened a deep view a thousandfold if it held the centre of a coarse voxel.

**Test.** `test_an_automatic_range_holds_the_coarse_voxels_at_a_face` and `test_a_plane_holds_the_coarse_voxels_of_its_box_and_no_more`.
