# NRRD's other spellings were dropped

**Found by** a tester, a model.

**How it showed.** `centers: node` gave a spacing of 0.75 for 1, and `Spacings:` was ignored.

**Cause.** pynrrd knows one spelling of each field, and keeps any other as text.

**Fix.** The header's lines are brought to that spelling first, which replaces the lists of alternatives.

**Test.** `test_nrrds_names_ignore_case_and_spaces`.
