# A field that yt does not know was called dimensionless

**Found by** a developer, a model, in a real plotfile of PeleLMeX.

**How it showed.** `temp` was labelled dimensionless, and `--units K` was refused.

**Cause.** That is yt's default for a stored field that is not in its frontend's list.

**Fix.** Such a field has no units, and takes those that the user names, as a plain array does.

**Test.** `test_a_field_that_yt_does_not_know_has_the_units_that_the_user_names`.
