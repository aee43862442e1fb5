# Holders of two releases give one wrong mean

**Found by** a model trying to break the fixes of numbers.

**How it showed.** Halfway through an upgrade from 0.4.0, the mean of `log10(T) >= 4` was 0.719 for 0.861.

**Cause.** Logarithms had changed, and the protocol's version had not.

**Fix.** It is `dlvr/5`, so the two do not connect.

**Cost.** The upgrade is an outage.

**Test.** `test_security.py` refuses `dlvr/4`.

**Restoring.** For the same reason a repeated `derive` cannot restore such blocks of 0.4.0 once all their copies are lost. The catalog already refused the other bits. The message now says why, and to derive under a new name (`test_deriving_again.py`).
