# Averaging gives cells without data their neighbours' mass

**Found by** a developer, a model, while writing the proof.

**How it showed.** With `--max-tier` or a coarse `level`, a voxel that was half solid counted whole, so the mass rose in silence.

**Cause.** A voxel had the mean of the cells with data.

**Fix.** The proof refuses that, and `--edges` now chooses between the mass and the values on Cartesian meshes too.

**Test.** `test_proofs.py::test_averaging_cells_with_and_without_data_is_the_users_to_settle`.
