# A refusal of the longest limit suggested that limit

**Found by** a tester, a model.

**How it showed.** A frame with a limit of 600000 ms was refused with "try a limit of 600000 ms".

**Cause.** A suggestion is cut to the longest valid limit.

**Fix.** Such a refusal has no `retry_limit_ms`, and says to ask again later or for a smaller picture.

**Test.** `ARefusalOfTheLongestLimitSuggestsNone`
