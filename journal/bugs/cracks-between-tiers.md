# Surfaces had cracks between tiers

**Found by** a tester, a model.

**How it showed.** The background showed through an opaque plane in 435 of 160,000 pixels.

**Cause.** The two leaves sample different fields, so the value jumps at their face, and no step saw a crossing there.

**Fix.** Both steps that end on the face take the coarser leaf's voxel. See [closed-surfaces](../closed-surfaces.md).

**Test.** `test_a_surface_has_no_cracks_between_tiers`.

**What the fix broke.** A tester put a cut on such a face. The sliver beyond it ran from the coarse voxel to its own sample, and so had a hit. A sliver now keeps its own values: `test_a_cut_on_a_face_between_tiers_adds_no_surface`.
