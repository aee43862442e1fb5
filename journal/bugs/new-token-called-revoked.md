# A valid new token gets a 401

**Found by** a model checking a record of requests against the promises.

**How it showed.** A token made at one gateway was "unknown or revoked" at another whose link to the catalog had stalled. Clients did not fail over.

**Cause.** Only frames checked that the catching up had succeeded.

**Fix.** Every call does. An unknown token is a 503 `catalog_down` until the catalog has denied it.

**Test.** `test_without_the_catalog.py`: `test_a_new_token_is_not_called_revoked`.
