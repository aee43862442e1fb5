# dlvr verify failed a frame whose rays lay in a cut

**Found by** a tester, a model.

**How it showed.** A fresh frame of a halved volume, seen along the cut with an odd width, failed with `picture.unlisted`.

**Cause.** The reference gives such rays to the block beyond the plane, which the ranking rightly drops.

**Fix.** With a cutting plane, a block must be listed only if a ray a hundredth of a pixel aside meets it too.

**Test.** `test_a_frame_whose_rays_lie_in_a_cut_passes`.
