# A restore undoes deletions whose gateway was later revoked

**Found by** a model testing the fixes of recovery.

**How it showed.** Six holders knew of the deletion, and the dataset still came back.

**Cause.** Holders refuse the signature of a revoked gateway, and it was renewed only for a new authority.

**Fix.** It is renewed whenever the list of revoked nodes changes.

**Still open.** By reading, a signature also ends with its gateway's certificate. The note then counts as an unsigned one does.

**Test.** `test_a_deletion_is_signed_anew_once_any_gateway_is_revoked`.
