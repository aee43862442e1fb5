# A wedge along the voxels' diagonal is refused

**Found by** a tester, a model, and by a developer, a model, in a real output of Athena++.

**How it showed.** With the new proof, 3 of about 22 ordinary wedges were refused as 1% to 1.75% off. The message advised a deeper `--max-tier`, which is only a cap.

**Cause.** Twelve voxels across a grid suffice only if the errors at a face cancel. At 45 degrees, the centres of a whole diagonal lie on one side of the face.

**Fix.** For each face, tier and octave of the radius, the loader works out how far the voxels' stairs lie from the face on average, and splits the leaves there until that is small.

**Test.** `test_proofs.py`: the eighth of a disc, and the wedge within the diagonals.

**What the fix broke.** A wedge has no thickness at the axis, so a long quarter cylinder went from 1,416 leaves to 64,008, as a tester found. Its tip is now held only to the thickness at eight shells, which gives 7,560. An eighth of that cylinder still takes 33,832, and is the expected failure of `test_a_wedge_on_the_axis_takes_few_leaves`.
