# What a revoked token had open locked out its user's new token

Found by the rights tester, a model. Sixteen streams or 128 connections of the old token got the new one a 429, for as long as the thief liked.

**Cause.** Limits were counted by the user's name. **Fix.** They are counted by token, and holders hang up on a revoked token's loaders. Its streams
stay open and refuse every request, as the manual says, so that a viewer can tell its user why. It costs nothing.

**Test.** `test_api.py::test_what_a_revoked_token_has_open_does_not_count_against_the_next`.
