# A FITS cube with a unit matrix and steps for two axes was still a needle

- **Found by.** A model, just after [the first fix](loads-that-worked-in-0.2.0.md). Which one is not on record.
- **How it showed.** A header had `CDELT1`, `CDELT2` and a unit `PC` matrix for all three axes. The cube loaded as a thin needle.
- **Cause.** `PC3_3` counted as a step for the third axis, which then took the standard's step of 1.
- **Fix.** A `PC` matrix gives steps only if no axis has a `CDELT` or a `CD`. Otherwise it only turns the axes, so such a cube has cubic voxels, and a warning.
- **What went wrong.** That [dropped true steps in the matrix](fits-step-in-the-matrix.md), and was narrowed.
- **Test.** `test_readers.py::test_fits_that_gives_only_some_axes_a_step_has_cubic_voxels`
