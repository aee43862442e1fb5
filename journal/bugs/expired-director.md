# A director whose certificate has expired keeps its office

**Found by** a model testing the operator's tools.

**How it showed.** Repair made no copy in 80 s, beside a healthy gateway.

**Cause.** Open connections outlive the certificate, so it went on renewing its office while holders refused its grants.

**Fix.** It stands for the office only until its certificate ends.

**Test.** `test_a_director_whose_certificate_expires_leaves_its_office`.
