# From here centres a positive expression on zero

**Found by** a model trying to break the viewer's fixes.

**How it showed.** Beside a signed field, a column of ten decades had one colour. No release had this.

**Cause.** Whether to centre was taken from the field on show.

**Fix.** An expression is centred only if it has negative values.

**Test.** `test_a_positive_expression_is_not_centred_beside_a_signed_field`.
