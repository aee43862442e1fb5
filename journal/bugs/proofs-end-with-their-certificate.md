# Deletions and revocations lost their proof when a gateway's certificate ended

**Found by** a model testing the operator's tools.

**How it showed.** After a restore the dataset was back, and the holder was let in.

**Cause.** Proofs were checked like grants, which must be fresh.

**Fix.** Their check ignores dates. Signing again at each renewal would miss holders that are off.

**Cost.** A gateway's expired key can still sign a proof that a holder then shows, until that gateway is revoked or a new site is made.

**Test.** `test_lasting_evidence.py::test_deletions_and_revocations_outlast_the_certificate_that_signed_them`.
