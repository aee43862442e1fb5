# One damaged note cost a dataset its name on every holder

**Found by** a model testing the operator's tools.

**How it showed.** The first holder to start after a loss had a flipped bit. The dataset came back as `recovered-ID`, and one of 0.4.0 lost its origin and spacing.

**Cause.** The guess that is meant for blocks of 0.2.0 was made in the first pass, and then sent to the others as a renaming.

**Fix.** Nothing is guessed while a holder is awaited.

**Cost.** Undescribed blocks of 0.2.0 come back only once every holder is heard or written off.

**Test.** `test_rival_evidence.py::test_no_description_is_guessed_while_a_holder_may_have_it`.
