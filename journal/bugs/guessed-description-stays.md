# A guessed description stayed when the true one returned

**Found by** a model reading the recovery's design.

**How it showed.** Once the holders with its description were written off, a dataset came back as `recovered-ID`, and kept that name when they returned.

**Cause.** The guess counted as a renaming, and was sent to them.

**Fix.** A guess replaces no true description. When one turns up, the dataset is taken off the record, and recovered under it.

**Cost.** That counts as a loss, so users' tokens are void again. A guess with more timesteps than the true description stays.

**Test.** `test_rival_evidence.py::test_a_guessed_description_yields_to_the_true_one`.
